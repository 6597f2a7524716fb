# BH7: a backup from a rebuild counts as whole and newest, though it lacks the held mail

**Fixed.**

- **Found by:** an independent test of backups.
- **Promise:** D52: held mail is rebuilt and backed up. D32 and restore.md: the backup of a side that is not yet rebuilt exits with 1, and is used only if it is named.
- **Showed:** side a gets a new disk. Side b dies while status says "being rebuilt: 20% done". A backup of a exits with 0, and warns only that the pair is apart. After a's disk is lost too, `restore server` takes that backup and exits with 0. None of the 40 held messages is back, though the backup before has them all. It is BK5, for deleted mail under a hold.
- **Cause:** `Node.Filling` in node/backup.go asks only for the accounts and their bodies. Held bins cross after those (`keepHeldCopied` in replica/bincopy.go). Only the sender knows that they are due, and only in memory, so the backup finds nothing lacking.
- **In 1.1.0:** yes.
- **Fix:** a rebuild notes on disk that each account's bin is due. Until the held ones have come, a backup is incomplete.
- **Cost:** none.
- **Test:** `TestANewDiskIsNotFilledUntilItHasTheHeldMail`.
