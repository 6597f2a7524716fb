# BH7: a backup from a rebuild counted as whole, though it lacked the held mail

**Fixed.**

- **Found by:** an independent test of the fix for BK5.
- **Showed:** side b died while a's new disk was being filled. A backup of a exited with 0, and a restore from it had none of 40 held messages.
- **Cause:** held bins cross after the rebuild, and only the sender knew that they were due.
- **Fix:** the step that ends an account's rebuild notes that [its bin is due](../deleted-mail-on-both-disks.md). Until the held ones have come, a backup ends in `.incomplete`, unless the operator has given the peer up.
  A mark for the whole data folder was built too, and dropped: it was made up to a second late, so a crash could miss it.
- **Cost:** none.
- **Test:** `TestABackupFromBeforeTheHeldMailHasCrossedIsNotTheNewest` and `TestANewDiskIsNotFilledUntilItHasTheHeldMail`.
