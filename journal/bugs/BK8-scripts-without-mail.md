# BK8: the scripts of an account with no mail couldn't be restored

**Fixed.**

- **Found by:** an independent test of backups.
- **Showed:** `restore account` said that the backup `holds no mail`, and stopped.
- **Cause:** that guard against the wrong backup came before the scripts.
- **Fix:** it fails only if the backup has no scripts of the account either.
- **Cost:** none.
- **Test:** `TestTheScriptsOfAnAccountWithNoMailAreRestored`.
