# BK5: a backup from early in a rebuild was restored as if it were whole

**Fixed.**

- **Found by:** an independent test of backups.
- **Showed:** `restore server` exited with 0 from a backup that lacked 54 of 60 messages, beside an older one that had all.
- **Cause:** a side counted as filled once the records had crossed, and the restore never read what the manifest knew.
- **Fix:** a backup that lacks bodies while its side is refilling ends in `.incomplete`. If the newest lacks mail for another reason and an earlier one doesn't, `restore server` has the operator name one. From any that lacks mail it says so, and exits with 1.
- **Cost:** such a restore exited with 0 before.
- **Test:** `TestABackupFromEarlyInARebuildIsNotTheNewest`, `TestARestoreTakesABackupThatLacksMailOnlyIfItIsNamed`.
