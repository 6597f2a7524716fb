# FP1: a range that had waited put `\Deleted` on mail that the peer had moved

**Fixed.** It was never released.

- **Found by:** a reading of [ranges](../flags-in-pages.md).
- **Showed:** a marks many messages and expunges them, while a full window keeps the range back. b moves one of them, and a hears of that.
  The range then marks the message on b, and the copy that is rescued keeps the mark. The next EXPUNGE or CLOSE in its new folder would delete it.
  If a had moved the message in place of deleting it, the mark was wrong only until that move had crossed.
- **Cause:** a range says how much of the peer's log its sender has had when it leaves, and crosses whole unless a later line is the peer's move. But a move that meets a tombstone, or loses to a later move, adds no such line.
  The simulator compares no range that a deletion follows, as those messages then have no single facts.
- **Fix:** a range of `\Deleted` is also spelled out if a move or deletion of ours follows it (`crossesWhole`). One that leaves in the step that makes it is as fast as before.
- **Test:** `TestARangeThatHasWaitedMarksNothingThatThePeerHasMoved`. It has not been shown on real processes.
