# EE2: a revocation took another guest's right

**Fixed.** Rank 2. EC4's fix had brought it back.

- **Found by:** an independent test of the last fixes.
- **Showed:** a guest was renamed, a newcomer got the name and a right, and both moved to another pair. With etcd away, DELETEACL of that name got OK, and the newcomer kept the right.
- **Cause:** it guessed the entry from the name that its key was made for.
- **Fix:** EC4's fix is undone, so that command is refused.
- **Test:** `TestNoGuestIsListedByAnOldNameWhileTheDirectoryIsAway`.
