# GX4: under a legal hold, the peer kept a discarded message twice among its deleted mail

**Fixed.** Rank 3. No release had it.

- **Found by:** `make soak`. LG13's story failed in 9 runs of 400 on a busy machine.
- **Cause:** a held account's deleted mail is copied to the peer as it grows. That copy could overtake the message's own lines, which cross whole since LG13's fix, and the peer then kept the message again when they came.
- **Fix:** under a hold, the peer's deletion of mail that is under a minute old looks for its record among the last 256.
- **Not taken:** to have the copy pass over a record whose line has yet to come. After a rollback that line never comes, and held mail would stay on one disk.
- **Test:** `TestHeldMailWhoseRecordHasOvertakenItsDeletionIsBinnedOnce`. The story then passed 600 runs of 600.
