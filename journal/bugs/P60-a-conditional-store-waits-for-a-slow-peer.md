# P60: a conditional STORE waits for a slow peer

**Partly fixed.** It no longer waits for a peer's slow reads, or for a leader that is known to lag. It still waits for the first slow sync of one that was idle. It is what [Z12](Z12-peer-whose-reads-hang.md) left.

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

## The second fix
A leader whose syncs were slow still decided at once, and its answer then waited for its disk. A decision that has been made can't be withdrawn. We built three cures.
These are the seconds that the first STORE took, on the fake clock, while the leader was idle; busy with another account; and busy with this one.

| the leader's syncs take | 0.8 s | 1.5 s |
| --- | --- | --- |
| before | 1.85; 2.45; 2.63 | 3.25; 4.0; 4.35 |
| [the result goes as a proposal](P60-as-a-proposal.patch) | 0.25; 0.25; 2.63 | 0.25; 0.25; 1.35 |
| **take the lead first, if the peer lags** | 1.85; 0.05; 0.25 | 0.25; 0.25; 0.25 |
| always take the lead first | 0.25; 0.05; 0.25 | 0.25; 0.25; 0.25 |

A proposal waits behind the leader's earlier messages, and would answer a client from a line that its side may lose. A peer is known to lag only if it has lately used its disk.

**A wrong guess.** We first chose the last, as it cured every case, and took no longer on healthy disks. The stories and 4,500 seeds passed. Then the comparison with Dovecot showed UID 1025 after 6:
a new leader numbers in its own lane. So clients that lock on both sides of a healthy pair could have used up a block of UIDs for each message.

- **Fix:** if only the peer lags, a follower asks for the lead, and decides itself. Once the call has waited for `peer.wait` it asks the leader after all, as one with a live mark can't yield.
  And a leader reads the messages for its own client, too, before it notes the decision. That had cost the other side's client 3.75 s.
- **Cost:** the lead leaves a peer that lags sooner than it would have.
- **Test:** `TestALeaderThatIsKnownToLagDelaysNoConditionalStore`, `TestAFollowerAsksForTheLeadBeforeItAsksForADecision` and `TestClientsOfBothSidesTakeALockInTurnsAsMailComes`.

## What is left
A leader that has had no sync for a lease is not known to lag. The first STORE then takes 3.25 s, with syncs of 1.5 s, and `TestALeaderWhoseSyncsAreSlowDelaysNoConditionalStore` is expected to fail.
(In the table the disk had been slow for 5 s, which gave one idle leader away.) The proposal cures this case, and passed 1,500 seeds. We left it out, as we have no argument that its answer outlasts the leader's crash.

**It also waits for what only the slow peer has:** a decision that it has just made for its own client (1.65 s, with syncs of 1.5 s), and the account's first join on a link
if its bid has come (1.23 s). Deciding without either could give one lock to two clients.
