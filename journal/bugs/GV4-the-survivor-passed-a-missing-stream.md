# GV4: the survivor lifted its guard, though its peer's witness knew of a missing stream

**Fixed.**

- **Found by:** an independent attack on the guard, on real processes.
- **Showed:** beside a stand-in whose disk was not mounted, it forwarded by a script that was off.
- **Cause:** the new disk said that it had read its stand-ins, and kept its witness's word to itself.
- **Fix:** it tells the peer. The loss then stays unread on both sides, for all but `loss acknowledge` and `retire`.
- **Test:** `TestTheSurvivorWaitsForAStreamThatOnlyItsPeersWitnessKnowsOf`.
