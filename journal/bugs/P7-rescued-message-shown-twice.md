# P7: a rescued message was shown twice, and deleting either one destroyed both

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** in a long catch-up, a message that one side had moved and the other deleted had two UIDs. Mail that had been expunged also stayed listed.
- **Cause:** the stance Contested published the rescue, which was this side's own change, and held back the peer's tombstone.
- **Fix:** that stance [is gone](R1-own-view-on-a-link.md), so both are published together.
- **Cost:** as R1.
- **Test:** both tests marked `Bug P7`.
- **Attack:** read, and its tests repeated under load; nothing broke.
