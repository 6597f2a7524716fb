# AV4: a move lifted a lock that was set while etcd was away

**Fixed.** No release had it.

- **Found by:** an independent test of the fix of K125, on real processes.
- **Showed:** after `account move` the stolen password worked again, and both pairs' status was OK.
- **Cause:** the move knew nothing of the sides' own locks.
- **Fix:** a side that has one refuses to settle the account for a move, which then waits, and names the command that ends that.
- **Test:** `TestAPairLocksAnAccountWhileTheDirectoryIsAway`.
