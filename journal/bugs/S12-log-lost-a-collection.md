# S12: a flipped bit in Pebble's log lost mail that collection had moved

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** mail on one disk only was listed as lost, and its new segment then removed as garbage.
- **Cause:** collection's sync wrote no frame to the outbox, so a log that had lost it passed for an old one, and nothing was reindexed.
- **Fix:** that sync forces a frame (`SyncInBoth`). And before a segment with no lines is removed, any sound record in it whose body is in use and has no other copy is adopted.
- **Cost:** one small frame for each segment that is removed.
- **Test:** `TestADamagedLogLosesNoMailThatCollectionHasMoved`, and `TestABodyThatTheIndexHasLostTrackOfIsAdopted` for the second guard.
- **Attack:** read only; nothing found.
