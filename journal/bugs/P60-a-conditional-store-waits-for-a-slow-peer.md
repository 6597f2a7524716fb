# P60: a conditional STORE waits for a slow peer

**Partly fixed.** It mostly no longer waits for the peer's reads. It still waits for the sync of a peer that leads. It is what [Z12](Z12-peer-whose-reads-hang.md) left.

- **Found by:** a review of the promises' limits.
- **Showed:** `STORE (UNCHANGEDSINCE n)` on the healthy side took over 3 s, while the peer's reads took 1.8 s each. Other commands took 250 ms.
- **Cause:** only a leader that had joined could decide a condition, and a join needs the peer's report, which comes from its disk.
- **Why not just let an unjoined leader decide:** the last leader may have decided on the same modseq, and be waiting for its own disk to answer. Both STOREs would succeed, and clients use them as locks.
- **Fix** ([decide.go](../../internal/core/protocol/decide.go)): a side that has ceded has no decision, so its peer decides at once. A yield names its side's last decision, from memory, and the new leader waits for only that.
  The yield also says which requests it can't have decided, and those are made again on the new leader.
- **Traps:** a yield waits for no step, so each decision is first noted at the seat, and is dropped if the lead has gone.
  A slow leader would spend all its time in just that state, so it reads the messages before it notes the decision.
- **Cost:** two fields in a yield. 1.1.0 sends neither, and its successor then waits for the join, as before.
- **Test:** `TestAPeerWhoseReadsAreSlow...` and `TestALeaderWhoseReadsAreSlowDelaysNoConditionalStore`, `TestOneOfTwoConditionalStoresSucceedsBesideASlowPeer`, and `TestOnlyOneSideDecidesARequestWhileTheLeadChangesHands` with three mutations.

## What is left
- **A leader whose syncs are slow** decides at once, and its answer waits for its disk: 3.25 s, with syncs of 1.5 s. `TestALeaderWhoseSyncsAreSlowDelaysNoConditionalStore` is expected to fail.
  A decision that has been made can't be withdrawn. A cure would send it as a proposal, ahead of the sync, or take the lead from a peer that lags before asking it. Neither has been tried.
- A peer whose bid comes in time, and whose report doesn't. A bid names no decision yet.
- A leader that is still reading its way through a decision for a client of its own.
