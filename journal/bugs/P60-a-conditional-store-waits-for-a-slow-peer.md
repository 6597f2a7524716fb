# P60: a conditional STORE waits for a slow peer

**Partly fixed.** It mostly no longer waits for the peer's reads. It still waits for the sync of a peer that leads. It is what [Z12](Z12-peer-whose-reads-hang.md) left.

- **You see:** A conditional STORE (`UNCHANGEDSINCE`) waits, while other commands don't.
- **When:** The peer leads that account, and its disk takes seconds to sync. Slow reads seldom matter.
- **What to do:** [Repair that disk, or stop the peer](../../docs/runbook/slow-peer.md).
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
  A decision that has been made can't be withdrawn.
- A peer whose bid comes in time, and whose report doesn't (1.23 s, with those syncs). A bid names no decision yet.
- A leader that is still reading its way through a decision for a client of its own (3.75 s, with reads of 1.8 s).

## Three cures that we tried, and left out
These are the seconds that the first STORE took, on the fake clock, while the leader was idle; busy with another account; and busy with this one. Its disk had been slow for 5 s.

| the leader's syncs take | 0.8 s | 1.5 s |
| --- | --- | --- |
| as it is | 1.85; 2.45; 2.63 | 3.25; 4.0; 4.35 |
| [the result goes as a proposal](P60-as-a-proposal.patch) | 0.25; 0.25; 2.63 | 0.25; 0.25; 1.35 |
| always take the lead first | 0.25; 0.05; 0.25 | 0.25; 0.25; 0.25 |
| [take it only from a peer that lags](P60-taking-the-lead.patch) | 1.85; 0.05; 0.25 | 0.25; 0.25; 0.25 |

- **A proposal** waits behind the leader's earlier messages. It passed 1,500 seeds, but it answers a client from a line that its side may lose, and we have no argument that this is safe.
- **Always taking the lead** was our wrong guess. It cured every case, the stories and 4,500 seeds passed, and it went in. But a new leader numbers from its own next block.
  So clients that locked on both sides of a healthy pair used up 1,024 UIDs for each message, which outran the skip after a rollback: [EA1](EA1-conditional-stores-used-up-uids.md).
- **Taking it only from a peer that lags** leaves a healthy pair alone. It misses the first slow sync, which is the test's case. And sides that lag in turns could still use up blocks. A wait is less bad than that.
  The same patch has a leader read for its own client before it notes the decision, which took the 3.75 s to 0.25.

Moving the lead can be a cure only once that costs no UIDs.
