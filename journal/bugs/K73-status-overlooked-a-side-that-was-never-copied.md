# K73: status overlooked a side that was never copied

**Fixed.**

- **Found by:** [the attack on the off-site copy](../checks/attack-off-site.md). It was never released.
- **Showed:** if the follower could reach only side a, status said OK. Once a was down, no new mail would have been copied, and nothing would have said so.
- **Cause:** only the sides that had been copied were judged.
- **Fix:** status warns if one side has been copied and the other has not, except during a rebuild.
  A server's metrics know nothing of its peer's, so the follower tells each side whether it lacks the other. That raises `TwinboxOffsiteLacksASide`.
- **Tests:** the row of `TestJudge` marked `Bug K73`, and `TestASideThatWasNeverCopiedShowsInItsPeersMetrics` (`test/offsite`).
