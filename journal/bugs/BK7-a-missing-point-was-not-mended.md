# BK7: the follower went on after a missing point that the check had found

**Fixed.**

- **Found by:** an independent test of backups.
- **Showed:** status said `1s behind` for up to 21 hours, though no point since the gap could be restored.
- **Cause:** the check left a note for a damaged point, but none for a missing one, whose name it doesn't know.
- **Fix:** it leaves one for the first point after the gap, and the follower starts a new base. The hint to use an earlier `--at` is given only if there is such a point.
- **Cost:** none. Without a check, a gap is still found only by the next tidying.
- **Test:** `TestAMissingPointIsMended`.
