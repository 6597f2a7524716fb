# KL3: a lost machine's deleted mail went with the disk that had read it

**Fixed.**

- **Found by:** a review of the design, shown on real processes.
- **Showed:** none of ten messages was left, held or not, and status said OK.
- **Cause:** the reader dropped the stream before the peer had copied its deleted mail. If a hold kept the stream, the next disk found nothing new in it, as only live mail counted.
- **Fix:** the reader waits as the writer does. A stream whose lines have all been heard still gives its deleted mail. A side that has filled a bin from a stream offers its bins to the peer again: without that, one disk lacked them in about every second run.
- **Cost:** if a reading has binned mail of which no new line tells the peer, the sides compare all their bins once, at a round trip for each. To do so after any reading took 424 round trips for 404 accounts.
- **Test:** `TestDeletedMailOutlastsTheDiskThatHasReadItFromTheStandIn`.
