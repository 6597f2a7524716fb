# LO8: a copy from before the upgrade crossed marked `\Deleted`

**Fixed.** It came with the fix for RP10.

- **Found by:** an independent test of the log's new lines.
- **Showed:** mail was filed by COPY and EXPUNGE before the upgrade, and again after it. A lost disk and a CLOSE took it.
- **Cause:** the first copy's line had no version, so it crossed with the mark that came just before its end.
- **Fix:** as for [LO1](LO1-an-old-line-took-later-changes-along.md).
- **Cost:** the same.
- **Test:** `TestLinesFromBeforeTheUpgradeTakeNoLaterMarkAlong`.
