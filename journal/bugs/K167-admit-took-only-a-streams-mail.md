# K167: after a rollback, the flags, moves and deletions in a stand-in's stream could not be had

**Fixed.**

- **Found by:** a review of the design, shown on real processes.
- **Showed:** `admit --keep-changes` was refused. After `--drop-changes` deleted mail was back, and status said OK.
- **Cause:** a doubtful stream could only be adopted as mail.
- **Fix:** `--keep-changes` takes it as a spare's log, with the streams of that machine's earlier runs. What it deletes waits in quarantine. Beyond a hole only the mail is taken, and status says so.
- **Left:** it takes a person, as a copy of a stopped machine can't be told from a drill.
- **Test:** `TestAllOfAStreamsChangesCanBeAdmitted`.
