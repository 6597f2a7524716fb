# BH7: a backup from a rebuild counted as whole, though it lacked the held mail

**Fixed.**

- **Found by:** an independent test of the fix for BK5.
- **Showed:** side b died while a's new disk was being filled. A backup of a exited with 0, and a restore from it had none of 40 held messages.
- **Cause:** held bins cross after the rebuild, and only the sender knew that they were due.
- **Fix:** a rebuilt disk with an account under a hold marks its data folder, until it has once copied each of the peer's held bins. A backup first tries that copy, and otherwise ends in `.incomplete`, unless the operator has given the peer up. Nothing is new on the link.
- **Cost:** a backup during a rebuild waits for the held mail.
- **Test:** `TestABackupFromBeforeTheHeldMailHasCrossedIsNotTheNewest`.
- **Left:** the mark is made within a second, so a crash in that second, after a rebuild as short, misses it. The follower goes on copying such a side, and status doesn't tell of the mark.
