# D71: a lost body passed for a torn one

**Fixed.**

- **Found by:** the test of the shared sync.
- **Showed:** the power failed just after a sync, and took a volume with it, or left a sector of the last message unreadable. The start dropped that sync's acknowledged changes, those of other accounts too.
- **Cause:** only the witness says that the last sync has ended, and it reaches its disk up to a second later. Without that, any body that didn't read back whole counted as torn.
- **Fix:** a body that can't be read is kept as damaged, and after `volume accept` the last sync is kept whole. The peer sends the bodies again. The price is that a delivery which was never acknowledged may be reported as lost.
- **A deleted file** passed for a torn write too. Each write's note now says whether its file's name was durable already. If it was, no power cut has taken the file, so the records stay.
- **Bytes that changed** in that second with no read error still passed for a torn write, and so did the deletion of a file that this very sync had made.
  A sync that covers bodies now puts its end on disk before its ticket is durable. A frame in the outbox did that already. Without one, it syncs one more note to the log, and a start doubts no write of that sync.
  A power cut before that note leaves what it did before, and nobody has been answered by then.
- **Cost:** one more sync of the metadata's log on each linked side, shared by all the mail of that sync. A delivery waits for four in a row, not two; on a slow follower for two, not one. A side that is alone pays nothing.
  **On 64 connections a pair takes a quarter less mail:** [the figures](../../docs/performance.md#steady-load-on-64-connections). On one, an ack's median is 5.4 to 6.9 ms, where 1.1.0 has 4.1 to 4.9.
- **Other cures:** syncing the bodies ahead of the log's batch worked too. It has as many syncs in a row, and no body may be written meanwhile, so one slow volume held up the writes to all.
  Not built: syncing the witness, which puts a third disk in each delivery's way; and a frame for each such sync, which fills the outbox.
  Taking changed bytes for damage would have ordinary power cuts report mail as lost: a disk may leave anything in a sector that it was writing.
- **Since 1.3.0** [the ring](../the-ring.md) holds the bodies of the last syncs, so all of this damage is made up for at the start, and the second sync is gone.
- **Tests:** `TestALostVolumeTakesNoRecord`, `TestADeletedFileTakesNoRecord`, `TestAnUnreadableBodyTakesNoRecord`, `TestBytesThatChangeAfterTheLastSyncTakeNoRecord`, `TestTheDeletionOfAFileThatTheLastSyncMadeTakesNoRecord` (`internal/storage/store`), and `TestThePeerHasWhatIsTakenForTorn` (`test/stories/durability`). For damage to the ring itself, `TestADamagedLastFrameIsNotDroppedQuietly` (`test/stories/damage`).
