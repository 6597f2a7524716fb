# FL11: after a restore of etcd, `account erase` missed the copy of a forgotten move

**Fixed.**

- **Found by:** an independent test of fleets.
- **Showed:** the command exited with 0, and the other pair still exported the mail.
- **Cause:** erasing went by the record's `LeftOn`, and the restored record knew of no move.
- **Fix:** a pair notes each sealed copy that no record leads to. `account remove` and `erase` make leftovers of those. If the note comes after the removal, status says so.
- **Cost:** one read for each pair in those commands.
- **Test:** `TestEraseReachesACopyThatNoRecordLeadsTo`, `TestEraseFindsTheCopyOfAMoveThatARestoreHasForgotten`.
