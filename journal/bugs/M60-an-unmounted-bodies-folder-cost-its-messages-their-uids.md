# M60: an unmounted `bodies` folder cost its messages their UIDs

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Showed:** with `bodies` a link to a disk that was not mounted on either side, both started, showed an INBOX of 0 in place of 2,000, and took 100 messages. With the disks back, the 2,000 had new UIDs and the 100 were lost.
- **Cause:** nothing tied that folder to the metadata, so an empty one was taken for damage.
- **Fix:** such a folder gets a label at its first start, and the server doesn't start without it. See [volumes](../volumes.md). The first start after the upgrade has no label to miss.
- **Test:** `TestBodiesBehindALinkAreGuardedToo` (`cmd/twinbox`).
