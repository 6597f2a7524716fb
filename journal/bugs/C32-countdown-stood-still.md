# C32: the sender's count of mail on one disk stood still during a stream

**Fixed**, before any release had it.

- **Found by:** [the attack on the watermark](../checks/attack-the-watermark.md).
- **Showed:** with 10 of 40 messages left to cross a narrow link, their sender said 40. With messages of 3 MB its bytes stood still too, and those decide whether status says "stuck".
- **Cause:** status takes off what has been sent. A body that went in several frames was not counted as a message, and one too large to load was not counted at all.
- **Fix:** both are counted.
- **Test:** the one marked `Bug C32` (test/stories/catchup).
