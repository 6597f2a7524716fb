# LX3: a full stand-in vouched for a machine that had been rolled back

**Fixed.**

- **Found by:** an independent test of limits and full disks, on real processes.
- **Showed:** a message was gone, and status said OK.
- **Cause:** a position reached the stand-in only with an append, and those were refused.
- **Fix:** [LX10](LX10-a-cut-stream-passed-for-whole.md)'s mark has the position too, renewed each second.
- **Left:** the last second before a rollback.
- **Test:** `TestAFullStandInStillTellsARollback`.
