# S71: a rebuild through the log could put one message in the bin twice

**Fixed.** No folder was affected.

- **Found by:** the simulator's [comparison of the two ways to rebuild](../snapshots.md#how-it-is-checked), in 4 of 30,000 seeds. Three of those were played with proposals.
- **Wrong guess:** that the snapshot had lost the message. It was the log that had one too many.
- **Cause:** the verdict bins what the old disk had and the peer has deleted. But that mail may have gone into the bin already, in the same rebuild:
  1. It came again from the peer, and was then deleted, or dropped as a double.
  2. Its tombstone came, and the old disk's move rescued it. Then came the tombstone of the peer's own rescue.
- **Fix:** in the first case the doubted record is marked. It can't be dropped, as a rescue may still need it. In the second the rescued copy's tombstone shows when it was made.
- **Tests:** `TestMailThatIsDeletedInARebuildIsBinnedOnce`, `TestARescueThatThePeerHasDeletedIsBinnedOnce`.
