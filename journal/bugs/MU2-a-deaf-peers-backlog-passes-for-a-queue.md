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
- **Tried:** no cure was built. Without the check, mail goes without a receipt on a link that is only narrow, and looks are stale. A wait is the lesser harm.
  To leave out keepalives and pings would be a start. Backlog should count only once there has been more than a first window of it.
- **Test:** `TestABusyPeerThatHearsNothingHoldsUpNoDelivery` is expected to fail, with a wait of 389 ms.
