# RN5: a bad sector in the ring's last frame passed for a torn write

**Fixed.**

- **Found by:** [reading the ring](../checks/the-ring-read.md), before any release had it.
- **Showed:** the power failed, a sector of the last frame could no longer be read, and that side started without its peer. It had dropped changes that it had confirmed, gave a UID again, and was then turned away as a machine that had been rolled back.
- **Cause:** the start read a bad sector as zeros, and forgot that it had. [D71](D71-a-lost-body-passed-for-a-torn-one.md) had ruled that what can't be read is damaged, not torn.
- **Fix:** if the frame's commits are sound they stay, and the body is fetched. If the bad sector may have had commits, the metadata is recovered, as for a log that can't be read.
- **Price:** as in D71, a write that a power cut has left unreadable counts as damage, though nobody was answered. So does a bad sector in a part of the ring that was no longer needed.
- **Test:** `TestABadSectorInALastFrameDoesNotPassForATornWrite` (`test/stories/damage`).
