# RX1: restored mail is deleted when it comes back from another account

**Fixed.** Found by an independent reading of [OY7](OY7-a-dead-sides-restore-revives-deleted-mail.md)'s fix. No release had it.

- **Showed:** on a healthy pair, a message is undeleted or restored. Its user moves it to a shared folder, and back. The peer deletes it, and it is then in neither account.
- **Also:** apart, one side files a message, and on the other it is deleted, undeleted and deleted again. The filed copy went, though the first deletion alone would have spared it.
- **Cause:** OY7's rule took any new message with the UIDL of a deleted restored copy for that copy's original. Mail regains its UIDL when it comes back from another account or from quarantine, and a rescued copy keeps it.
- **Fix:** an original must have arrived before the restore. Whoever brings the copy back has heard of the restore, so its stamp is later whatever the clocks say. A rescued copy in another folder stays too.
- **Weighed:** to spare all that has been in another account, as `originalOf` does. That revives a true original which had been there before the backup.
- **Tests:** `TestRestoredMailOutlastsAMoveToAnotherAccountAndBack`, `TestARescueOutlastsTheDeletionOfARestoredCopy`.
