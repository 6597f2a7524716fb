# MF1: a MOVE that took back its spare was lost to the peer's deletion of that spare

**Fixed.**

- **Found by:** an independent test of [LK1](LK1-one-move-on-both-sides-makes-two-copies.md)'s fix, which had caused it.
- **Showed:** a lost disk had left a moved message in both accounts. In a later partition, one user expunged the spare on a. On b another filed it elsewhere, and moved the original again. After the meeting there was no copy.
- **Cause:** the second move only took the spare back. Its moves then ended where they began, so the deletion won.
- **Fix:** that move makes a new message, as it did before, if the account has been rebuilt since the original came.
- **Cost:** mail from before the last rebuild can still be doubled as in LK1.
- **Test:** `TestASpareThatALostDiskHasLeftIsNotRecalled`.
