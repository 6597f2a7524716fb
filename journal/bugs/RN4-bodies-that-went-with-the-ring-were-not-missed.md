# RN4: bodies that had gone with the ring were not missed until somebody read them

**Fixed.**

- **Found by:** [reading the ring](../checks/the-ring-read.md), before any release had it.
- **Showed:** a server was killed, and its ring was then deleted, emptied, or damaged in its last frame. Status said OK, though the last mail had one copy, until a client or a scrub came to it.
- **Cause:** Pebble's log has a frame's commits at once, and the segment its bodies a tenth of a second later. That file has room made ahead, so it was not too short.
- **Fix:** the check of files at a start reads the end of each recent segment's last record. If that is zeros, it reads them all, and the damaged ones are fetched.
- **Test:** `TestBodiesThatWentWithTheRingAreMissedWithoutAReader` (`internal/storage/store`).
