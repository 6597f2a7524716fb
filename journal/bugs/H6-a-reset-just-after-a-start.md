# H6: on a long link, a reset just after a start made that side serve alone

**Open.**

- **Showed:** a side starts beside a peer that has been alone, and their first link is reset within 0.2 s. With a round trip of 120 ms or more, or at 20 KB/s, the side showed a folder without the outage's mail for a moment (D14). That counts as a split brain, so recent mail can get new UIDs. None is lost. At 80 ms it did not happen.
- **Cause:** the peer pauses for half a lease after a link that died young ([U6](U6-alone-after-a-crash-loop.md)). Two greetings and that pause outlast the lease for which a side waits after its start.
- **Tried:** ending the pause 125 ms after the young link's leases. That cured 150 ms, but not 200. With no margin it cured 200, but a flapping link would leave waiting clients no moment in which to be served. Neither cures the class, so neither was worth a change to the leases.
  Waiting 0.75 s longer after such a link also cured 200 ms, and failed `TestASideThatWasAwayWaitsALeaseEvenAfterAGoodbye`. A link that begins at the end of that wait and dies young would hold clients for 3.5 s: the lease and one young link already take 2.75 s of the 3.
- **Cost:** none.
- **Test:** `TestBugH6...` (`node`), expected to fail.
- **Left:** all of it. A longer `peer.lease` leaves room for both greetings.
