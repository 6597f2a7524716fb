# T1: a backup shared a damaged copy of a file, and exited with 0

**Fixed.**

- **Found by:** whoever made [the attack on storage](../checks/attack-storage.md).
- **Showed:** a backup copied a file with a damaged message, and said so. The fault passed, and `verify` found the message sound. Every later backup then passed for whole, and lacked it. Only `backup --check` told.
- **Cause:** a file of mail is shared by its name and size, and only files that are copied are read. That relied on the server's index to remember the damage. The same went for files that a run had been unable to check.
- **Fix:** the manifest lists those files as `doubted`, and the next run copies and reads them afresh.
- **Cost:** such a file is copied by each run for as long as its mail stays damaged. A new field in the manifest; backups that were taken without it are shared as before, so check the newest once.
- **Test:** `TestABackupDoesNotShareAFileThatWasCopiedWithDamage` (`test/clients`).
- **Attack:** by reading, a file is shared again once its mail is repaired, and nothing is kept from a backup. But copying a file afresh can meet a bad sector, which stopped the run: [T5](T5-bad-sector-stops-backups.md).
