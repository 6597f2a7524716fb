# P60: a conditional STORE waits for a slow peer

**Open.** It is what [Z12](Z12-peer-whose-reads-hang.md) left. The promises listed it as a limit, though a server could avoid it.

- **Showed:** `STORE (UNCHANGEDSINCE n)` on the healthy side takes over 3 s, while the peer's reads take 1.8 s each. Other commands take 250 ms.
- **Cause:** only a leader that has joined may decide a condition, and a join needs the peer's report, which comes from its disk.
- **Why not just let an unjoined leader decide:** the last leader may have decided on the same modseq, and be waiting for its own disk to answer. Both STOREs would succeed, and clients use them as locks.
  The join is what brings that change first. A side that has ceded never led, so that one case would be safe. A hand-over, and a change that is left over from the last link, would not.
- **What a cure needs:** each way of giving up the lead (a bid, a cession, a hand-over) names the position of its side's last decision, from memory, and the new leader waits for only that.
  A request that the slow leader has been sent must also be withdrawn, or answered without its disk. None of that has been built or simulated.
- **Test:** `TestAPeerWhoseReadsAreSlowDelaysNoConditionalStore`, which is expected to fail.
