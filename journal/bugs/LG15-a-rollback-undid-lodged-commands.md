# LG15: a rollback undid lodged account commands, if no mail had changed since the snapshot

**Fixed.**

- **Found by:** an independent reading of what a lone pair does after a lost disk, shown on real processes.
- **Showed:** as [LG14](LG14-a-lost-system-disk-undid-lodged-commands.md).
- **Cause:** a command doesn't move the data folder's position, so the machine passed for current.
- **Fix:** LG14's.
- **Test:** LG14's.
