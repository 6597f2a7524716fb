# H6: on a long link, a reset just after a start made that side serve alone

**Fixed.**

- **Found by:** whoever made [the attack on the front ends](../checks/attack-front-ends.md).
- **Showed:** a side starts beside a peer that has been alone, and their first link is reset within 0.2 s. With a round trip of 120 ms or more, or at 20 KB/s, the side showed a folder without the outage's mail for a moment (D14). That counts as a split brain, so recent mail could get new UIDs.
  On a short link it took a network that came up late in the side's first lease.
- **Cause:** the peer pauses for half a lease after a link that died young ([U6](U6-alone-after-a-crash-loop.md)). Two greetings and that pause outlasted the lease for which a side waits after its start.
- **Fix:** a side that is back from a start or a pause counts that lease again from its first handshake with the peer, and adds the time of two greetings, judged by that handshake's. Catching up, a goodbye or a silence ends the extra wait. A shorter pause for the peer had been tried, and cured only some round trips.
- **Cost:** if that link breaks and no other comes, its IMAP clients wait longer: by the time until the peer answered and twelve round trips, 6 s at most in all. The 3 s are promised of a side that has caught up, which this has not. Deliveries, and a start with the peer down, are as before.
- **Test:** the tests marked `Bug H6` (`protocol`, `stories`) and `TestASideThatHeardItsPeerOnceServesAloneInTheEnd` (`stories`). The simulator has no handshakes, and so never waits longer.
- **Attack:** by the fix's author: one reset at each of 20 moments, on seven paths of up to 350 ms or down to 20 KB/s. 18 of the 140 were stale before, and none is now. Links that keep breaking still leave the side alone, as they must.
- **Attack:** by another, by reading and one test. The extra wait came on top of every later pause's lease too, so a side that heard its peer once and then stood still every few seconds never served. It now ends when it first would have.
  A peer that shakes hands and dies again and again can't prolong it: only the first lease's handshakes count. The wait can't make anything stale, as it only puts off being alone. A side that had caught up before a pause has the longer wait too, if its link then breaks twice.
