# OT9: an older `restore account` reads a newer backup, and drops the flags that lie in pages

**Fixed.**

- **Found by:** an independent check of the operator's tools, on real processes.
- **Showed:** 1.2.0's command restored 100 messages from a backup of 1.3.0 with no flags, and exited with 0. That breaks D33 and D32.
- **Cause:** a command looked only at the format of the manifest, which had never changed, and not at that of the data.
- **Fix:** a backup and an off-site point note their data's disk format, and one that is newer than the command is refused. From disk format 8 on they also have a manifest's format that 1.3.0 and earlier refuse.
- **Cost:** an older command that adds to the folder after such a backup copies everything once, and doesn't notice that the last was encrypted.
- **Left:** a backup that 1.3.0's command takes of a later server has the old manifest.
- **Test:** `TestABackupOfNewerDataIsRefused`.
