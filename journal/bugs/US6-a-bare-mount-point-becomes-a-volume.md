# US6: a dead disk's bare mount point becomes a volume, because `host join` asks for it

**Fixed.**

- **Found by:** a provider's work on a fleet, done by the manual, under a real systemd.
- **Showed:** the next side went onto the system disk.
- **Cause:** a join demanded each disk that had a copy, and labelled all that it was given.
- **Fix:** a dead volume may be left out, and `side discard` then needs none. One that has lost its label, and is on the system disk, is refused.
- **Test:** `TestNoMailLandsOnABareMountPoint`.
