# R17: a flapping or lossy link held clients for up to 30 s

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Showed:** a link that dropped 0.4 s in every 0.6 gave waits of 14 s and up to 7 UIDs. At 20% loss a FETCH waited 18 s, and at 30% 31 s.
- **Cause:** a link was either full or gone. Heartbeats got through often enough to keep it, or to make it again, and clients then waited for bodies and verdicts that TCP had backed off from.
- **Fix:** on such a network the sides serve alone and keep a copy-only link. See [the design](../copy-only-links.md).
- **Test:** those marked `Bug R17`, the simulator's `loseSteadily`, and `twinlab scenario network --fault flap` or `loss`.
- **Left:** [R7](R7-a-stuck-stream.md), for loss under 10%, and wherever the rule can't see or apply.
