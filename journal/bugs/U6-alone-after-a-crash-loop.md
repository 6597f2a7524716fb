# U6: a side that restarted after a few early crashes served alone beside a healthy peer

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** after three links that died in their first half second, the next start showed a stale folder, and mail was renumbered.
- **Cause:** the healthy side's pause between links doubled up to four leases, and a side that starts waits only one.
- **Fix:** the pause is always half a lease. That is enough for a young link's leases to run out, which is all that it is for.
- **Cost:** about three times as many links while they keep dying young.
- **Test:** `TestASideThatStartsBesideAHealthyPeerShowsNothingStale`.
- **Attack:** held, in 18 mixes of round trip, time up and time down ([the attack](../checks/attack-leases.md)).
