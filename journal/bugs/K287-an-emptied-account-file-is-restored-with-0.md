# K287: an emptied account file is copied off-site, and restored with exit 0

**Fixed.**

- **Found by:** [a check of backups and holds](../checks/backups-and-holds-1.2.md), shown again on real processes.
- **Showed:** `backup --check` said "sound", and both restores exited with 0 and left a file of 0 bytes. That breaks D53 and D63.
- **Cause:** a point was marked only if the file was not there at all.
- **Fix:** the side says how many of its accounts have lost their lines, and a point with any is marked in the same way. Its mail is still copied.
- **Test:** `TestACopyOfAnEmptiedAccountFileIsNotSound`.
