# MU2: a peer that hears nothing is found silent late, if it sends backlog

**Open.**

- **You see:** Deliveries and changes wait 0.6 s, and seconds in a flap.
- **When:** The link to a busy peer has just failed one way, or flaps.
- **What to do:** Repair the link.
- **Found by:** `twinlab bench failover --events mute`, where a delivery should wait 350 ms at most. In five cuts on busy cores the longest took 308, 497, 552, 556 and 584 ms. Before the server asked `Link.Queued`, it was about 300.
- **Cause:** [`Link.Queued`](../../internal/replication/peer/queued.go) takes bytes on a paced stream for a sign that the peer hears us. But a peer sends its first window unheard, and pings and keepalives too.
  Each such arrival puts the silence off by 125 ms. A trace showed all of them: long, backlog, bulk and pace.
- **In a flap** the control connection can stay in TCP's back-off while the others work. In one trace it carried nothing for 3.4 s. The peer is then not silent, and gives no receipt or lease either:
  deliveries waited up to 1.3 s, mail for a folder 2.3 s, and reads 3.3 s. Reads waited up to 2 s with 1.2.0, in other runs. See [L60](L60-a-one-way-flap-passed-for-a-stuck-connection.md).
- **Tried:** [a cure](MU2-only-steady-backlog-counts.patch) that counts reports, which show that the peer hears us, and backlog that comes steadily, as from a queue. Keepalives, pings and a lone lump after a lull don't count.
  The story's 389 ms came under 350, and the 375 ms that a mere keepalive causes under 300. `TestAPathThatHasNarrowedAHundredfold...` passed 300 runs of 300 with it.
  It did nothing for a flap, or for a catch-up, where any backlog of the last half second counts (`MovesBacklog`), and a delivery waits 594 ms.
- **What stands in the way:** with it `TestStallsThatAreShorterThanALeaseEndNoLink` fails 11 runs of 540, as a look lacks one message. By the counts, that is mail taken at the very instant at which a stall ends. It was not traced further.
  The reading is that the first bytes after a stall pass for a queue today, and so make a delivery wait for its receipt. With the cure the peer stays silent until it has answered. The promise allows that, but the story doesn't.
  A cure should go on counting any bytes that end a quiet of *all* streams. A peer that only can't hear us sends heartbeats, so it makes no long one.
- **Weighed:**
  - No check. Mail then goes without a receipt on a link that is only narrow, and looks are stale. A wait is the lesser harm.
  - Counting backlog only beyond a first window. That window takes 4 s on the narrowest path, with the same harm.
- **Test:** `TestABusyPeerThatHearsNothingHoldsUpNoDelivery` is expected to fail, with a wait of 389 ms. For a while it passed with no cure, as its STORE of 300 messages had become a short range. It now has 1,000.
