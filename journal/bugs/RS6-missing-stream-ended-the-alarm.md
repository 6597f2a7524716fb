# RS6: status said OK though a lost disk's earlier stream was missing

**Fixed.**

- **Found by:** an independent test on real processes.
- **Showed:** b was restarted in an outage. Then its disk was lost, and so was the first run's stream. The second was read, and the alarm ended, with the first run's mail gone.
- **Cause:** a hole showed only in an account that had lines in the later stream too.
- **Fix:** a stream repeats the cursors that it took over. The reader now demands that it has heard up to each, or keeps the stream as damaged.
- **What it can't see:** the loss of only the last stream, or of the end of one, together with the disk. Nothing that is left names those.
- **Test:** `TestAMissingStreamThatALaterOneWentOnFromIsReported`.
