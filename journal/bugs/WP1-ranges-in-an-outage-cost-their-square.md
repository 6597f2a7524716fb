# WP1: in an outage, large STOREs on the same messages cost the square of their number

**Fixed.**

- **Found by:** an independent test of the write path and storage.
- **Showed:** apart, a client set and cleared a flag on 600 messages, 1,500 times. After 60 s the catch-up was a quarter done.
- **Cause:** a message's record has a version for each range of ours that is in the log, and is read whole to spell out each.
- **Fix:** a STORE makes no range if one of eight samples of its messages is in eight already. It then logs a line for each message, as for a keyword.
- **Cost:** the ninth large STORE on the same mail in one outage is as slow as a keyword's. With no backlog nothing more is read.
- **Test:** `TestRecordsDoNotGrowWithTheRangesOfAnOutage`.
