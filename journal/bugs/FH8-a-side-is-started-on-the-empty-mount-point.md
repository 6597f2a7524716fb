# FH8: with `--runner children`, a side is started again on the empty mount point

**Fixed.**

- **Found by:** an independent reading of the healer, shown on real processes.
- **Showed:** it was rebuilt on the system disk, and status said OK.
- **Cause:** that runner restarts a side by itself, and only the agent's own start looked at the label.
- **Fix:** it looks before each start.
- **Test:** `TestNoMailLandsOnABareMountPoint`.
