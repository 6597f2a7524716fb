# MF4: a dead peer's half-crossed move blocked a MOVE, even after `declare-gone`

**Fixed.**

- **Found by:** an independent test of [LK1](LK1-one-move-on-both-sides-makes-two-copies.md)'s fix, which had caused it.
- **Showed:** a side died when only the copy of a MOVE had crossed, and was declared gone. The owner put that copy in Trash. The guest's `MOVE 1:*` got `NO [INUSE]`.
- **Cause:** the side waited for a deletion that would never come.
- **Fix:** after `declare-gone` the move makes a new message.
- **Cost:** two copies, if the peer returns after all.
- **Test:** `TestASpareThatALostDiskHasLeftIsNotRecalled`.
