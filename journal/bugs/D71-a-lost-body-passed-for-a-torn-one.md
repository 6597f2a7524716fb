# D71: a lost body passed for a torn one

**Partly fixed.** That is, as far as a start can tell the two apart.

- **Found by:** the test of the shared sync.
- **Showed:** the power failed just after a sync, and took a volume with it, or left a sector of the last message unreadable. The start dropped that sync's acknowledged changes, those of other accounts too.
- **Cause:** only the witness says that the last sync has ended, and it reaches its disk up to a second later. Without that, any body that didn't read back whole counted as torn.
- **Fix:** a body that can't be read is kept as damaged, and after `volume accept` the last sync is kept whole. The peer sends the bodies again. The price is that a delivery which was never acknowledged may be reported as lost.
- **A deleted file** passed for a torn write too. Each write's note now says whether its file's name was durable already. If it was, no power cut has taken the file, so the records stay.
- **Left:** in the same second, bytes that change without a read error look just like a torn write, and so does the deletion of a file that this very sync made. Only a second sync could tell, and saving that is the design.
  We don't take changed bytes for damage: a disk may leave anything in a sector that it was writing, so ordinary power cuts would then report mail as lost.
  A sync that has a frame in the outbox is never dropped, so the peer has all that was acknowledged.
- **Tried for what is left:** syncing the bodies in `startLogSync`, before the sync's batch goes into the log, and never doubting a note ahead of that batch. The tests of torn writes passed.
  `TestSyncsInSeries` failed: a delivery waited for four syncs in a row, not two. And no body may be written meanwhile, or its note would come ahead of the batch, so one slow volume would hold up the writes to all.
  It was not kept. The loss needs a power cut, a disk that changes bytes which it has just synced, and a peer that stays away.
- **Tests:** `TestALostVolumeTakesNoRecord`, `TestADeletedFileTakesNoRecord`, `TestAnUnreadableBodyTakesNoRecord` (`internal/storage/store`), and `TestThePeerHasWhatIsTakenForTorn` (`test/stories/durability`).
