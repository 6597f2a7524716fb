# MR1: A restored side gives 250 for the retry of mail that was given up, and the rebuild drops it

**Fixed.** Found by an independent test of the changed merge and rebuild, at 083610a4.

- **Promise:** B1, D1, and postfix.md: "Mail that was given up for lost is filed anew if it comes again." It is what LM1's fix left. It takes several faults.
- **Shows:** as in LM1, a disk dies in mid-delivery, and the operator gives the message up. Side a is then restored from a backup, and takes the MTA's retry before it links. That is the only 250. After the rebuild the message is on neither side, and not in the bin. Status says OK. A retry to side b at that moment is kept.
- **Cause:** only a side that has the `Unreadable` tombstone picks the next identity. A side that is behind has no record, so `checkInformed` (merge/deliver.go) lets the retry in as new mail for INBOX, under the first identity. `Account.mergeMessage` (merge/facts.go, case `m.Gone && !fact.Gone && creates`) then lets the tombstone win, and `bins` keeps nothing for that disposal. By reading, a new disk that is being filled does the same. So does a sound side that is apart while its peer runs `loss acknowledge --alone`.
- **1.1.0:** has it too, as LM1.
- **Fix:** whichever side sees a sound attempt meet such a tombstone files it anew, under the identity that a later retry would get (`lostAttempt` and `fileAnew`, merge/discard.go).
  The first form doubled a retry that a client had moved, as the move rescued it too. So that tombstone now keeps the stamp of the attempt that was given up, and no other is rescued.
- **Cost:** the message gets a new UID and UIDL when the sides meet. Beside a tombstone of 1.1.0's, a retry that was also moved can end twice.
- **Test:** `TestARetryOnASideThatHasNotHeardOfTheLossIsKept` (`merge`). The simulator retries no mail that was given up.
