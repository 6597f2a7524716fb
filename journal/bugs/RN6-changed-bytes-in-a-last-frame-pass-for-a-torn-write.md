# RN6: a side whose last frame has changed, and that starts without its peer, can use a UID again

**Open.** It takes three faults at once.

- **You see:** After a power cut a side is turned away, and may have used a UID again.
- **When:** Its disk silently changed its last write, and it started without its peer.
- **What to do:** Treat it as [a rollback](../../docs/limits.md#3-retries-rollbacks-and-uidvalidity).
- **Found by:** [reading the ring](../checks/the-ring-read.md).
- **Showed:** the power fails within a tenth of a second of a delivery, which a client has seen. A bit of that frame then changes, with no read error. The side drops the frame as torn, serves alone, and gives the next message the same UID. The peer, which has the first message, then refuses it.
- **Cause:** one disk can't tell such a frame from a torn one, and only the peer knows of it. If the sides meet first, the disk is found to be old, and nothing is wrong.
  1.2.0 has the same gap for the last record of its log, but [not for the body](D71-a-lost-body-passed-for-a-torn-one.md), which is most of a frame.
- **Tried:** recovering the metadata does cure it, and is what [a bad sector](RN5-a-bad-sector-in-the-ring-passed-for-a-torn-write.md) now leads to. For every torn frame, it would make a rebuild of an ordinary power cut.
- **Not built:** a disk that has dropped a frame could say so in its record, skip UIDs while it is alone, and be taken for old if the peer knows of that one position. That is a new rule of the meeting.
- **Test:** `TestALastFrameWhoseBytesChangeLeavesOnePairThoughTheSidesStartApart` (`test/stories/damage`), which is expected to fail.
