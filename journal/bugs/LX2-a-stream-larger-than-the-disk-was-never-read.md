# LX2: a stream with more mail than the survivor had room for was never read, though nearly all was deleted

**Fixed.**

- **Found by:** an independent test of limits and full disks, on real processes.
- **Showed:** the survivor filled its disk, gave up and began again, for good.
- **Cause:** every body was held until the stream's end.
- **Fix:** once the disk is 75% full, the reading begins again with the lines alone, and then passes over the bodies that only deleted mail has, unless that is held.
- **Cost:** such a stream is read up to three times. One of up to 16 MiB is read again only if it has filled the disk: at first any was, and a test that counts bytes failed on a crowded machine.
- **Test:** `TestAStreamWithMoreDeletedMailThanFitsIsRead`.
