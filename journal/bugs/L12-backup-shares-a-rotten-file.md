# L12: `backup` exited with 0 after linking to a rotten file

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** a new backup of a sound server could not be restored.
- **Cause:** only the size of a shared file was checked.
- **Fix:** each file is hashed before it is shared, encrypted ones as they are stored, and copied afresh if it differs.
- **Cost:** each run read the whole of the last backup. Over 16 MiB it now reads [a share](../backups-that-cost-what-is-new.md), and whatever has been written to, so silent rot can be shared for up to 60 runs.
- **Test:** `TestABackupThatExitsWithZeroCanBeRestored`.
- **Attack:** the code was read for variants, and none was found.
