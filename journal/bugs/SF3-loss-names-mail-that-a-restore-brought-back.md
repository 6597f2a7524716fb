# SF3: `loss` names mail that a restore has brought back

**Open.** Rank 3. Found by an independent test of the fix of RB8, which caused it.

- **How it shows:** Side b takes 20 messages apart, is backed up, and is restarted. It loses its disk, and is restored from that backup. All 20 cross, but `loss` exits with 2 until it is acknowledged.
- **Cause:** each start adds a frame to the outbox, so the backup is behind the witness. `findMissed` (storage/store/missed.go) then counts all that the witness had.
- **Weighed, and not built:** subtracting the restored folder's backlog. The witness has only a number, so that would hide a real loss if the two backlogs were of different mail. The false alarm is the lesser fault, and the text now says "up to".
