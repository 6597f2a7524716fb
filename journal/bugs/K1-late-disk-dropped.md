# K1: a disk that turned up late had its mail confirmed and dropped

**Partly fixed.** No mail is lost, but a backup from before the upgrade may bring deleted mail back.

- **Found by:** the review of 101206c.
- **Showed:** after eight starts of a side, or one rebuild of its peer, an old data folder or a replaced machine lost the mail that only it had. Status said to switch it off.
- **Cause:** an account remembered eight of the peer's epochs, and a rebuild none. All earlier changes counted as stored.
- **Fix:** nothing is written off. An account records how far it reflects each epoch of either side, and passes that on with a resupply, a salvage and an inheritance.
  A line that is left out of the stream still has its position noted, or a backup could bring its mail back. A message whose body a replaced machine can't read is handed over without it, so the pair names it as lost.
- **Cost:** about 30 bytes for each account and each start that has changed it, for good. New ledger key `k`, and new fields in changes and bequests.
  What an earlier build had written off counts as unheard: a backup from then may bring back deleted mail that had not been confirmed when it was taken.
- **Test:** `TestBugK1...` and `TestABackupBringsBackNoMailThatWasDeletedBeforeItCrossed` (`node`); the simulator's `turnUpLate`, whose judge no longer excuses a second loss.
- **Attack:** the record was followed through a salvage, `resume`, an inheritance and an emptying, and held.
- **Left:** the second cost is a wrong answer (`TestBugK1ABackupFromBeforeTheUpgrade...`, expected to fail). An earlier build kept no record that tells such mail from an only copy, so it is kept.
