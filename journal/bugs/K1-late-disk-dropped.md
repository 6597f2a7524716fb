# K1: a disk that turned up late had its mail confirmed and dropped

**Fixed**, by leaving to the operator what nothing can tell.

- **Found by:** the review of 101206c.
- **Showed:** after eight starts of a side, or one rebuild of its peer, an old data folder or a replaced machine lost the mail that only it had. Status said to switch it off.
- **Cause:** an account remembered eight of the peer's epochs, and a rebuild none. All earlier changes counted as stored.
- **Fix:** nothing is written off. An account records how far it reflects each epoch of either side, and passes that on with a resupply, a salvage and an inheritance.
  A line that is left out of the stream still has its position noted, or a backup could bring its mail back. A message whose body a replaced machine can't read is handed over without it, so the pair names it as lost.
- **Cost:** about 30 bytes for each account and each start that has changed it, for good. New ledger key `k`, and new fields in changes and bequests.
  What an earlier build had written off counts as unheard: a backup from then may offer deleted mail that had not been confirmed when it was taken.
- **Test:** the tests marked `Bug K1` and `TestABackupBringsBackNoMailThatWasDeletedBeforeItCrossed` (`stories`); the simulator's `turnUpLate`, whose judge no longer excuses a second loss.
- **Attack:** the record was followed through a salvage, `resume`, an inheritance and an emptying, and held.
- **Quarantine:** that second cost was a wrong answer. 101206c kept no record that tells deleted mail from an only copy, so no rule can. Such mail is now hidden, status names its account,
  and `twinbox quarantine` releases or discards it. A disk knows such a line of its log because it hasn't noted the line as heard itself, which every later build does. That needs no migration, and holds if 50b7ed17 has opened the disk since.
  The mail waits as a handoff that no worker takes, so it is replicated, scrubbed and backed up, and keeps its account from moving to another pair. A peer of 50b7ed17 files it, as it did before.
  Its tests are in `merge/quarantine_test.go` and `disks-of-format-4.txt`.
- **Not chosen:** the store of deleted mail is on one disk, expires, gives way, and can be off, while this may be an only copy. A visible folder would still bring deleted mail back to its user.
  Sparing the mail of an epoch that the account still knows would be a guess: 101206c left such records behind when a rebuild wrote off the rest.
- **Limit:** real only copies on such a disk wait too. If its metadata is damaged, or neither disk is sound, all its mail is shown, as before.
