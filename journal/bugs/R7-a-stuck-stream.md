# R7: a stream that is stuck makes clients wait

**Partly fixed.** Records and bodies go round a stuck connection after 2 s, but only 4 KiB in a round trip.

- **You see:** Commands wait, above all a FETCH of large mail.
- **When:** The link loses packets, and the sides [don't take it for a bad one](../../docs/runbook/bad-network.md#limits), as when it loses under 10%. Waits reach 5 s at up to 5% loss, and 30 s at more.
- **What to do:** Repair the link, or cut it.
- **Found by:** the review of 101206c.
- **Showed:** while TCP backs off on the connection for rounds alone, a client whose side has had a notice waited for all of that: 6 s, and 8 s at most.
- **Cause:** heartbeats have their own connection, so the link lives, and nothing acted on a stuck one before four leases.
- **Fix:** a *detour* ([detour.go](../../internal/replication/peer/detour.go)). Each socket keeps the last bytes that it wrote. A reader whose keepalive is overdue asks, beside the signals, for the bytes from its place, and gets them once they are 2 s old.
  It takes whichever copy comes first. That is under TLS, so it serves every stream alike, and a wrong byte could only end the link. One question is out at a time, and it asks for bytes only if the last was answered within 400 ms, so a full link gets no copies. A connection that is silent for 8 s still ends the link.
- **Cost:** one note as a link begins, without which the peer asks for none; an older one takes it for a ping. One more copy of all that is sent, in up to 0.7 MB for each of the eleven connections. `BenchmarkBulk` gave 970 to 1,290 MB/s, against 1,170 to 1,300 at 101206c, in three runs each on a crowded machine.
- **Test:** the tests marked `Bug R7` in `test/stories` and `peer`. Two tests that hold up a stream for longer on purpose, one of K11's and one of R9's, now do so in ways that get no detour: a long round trip, and a byte a second.
- **Attack:** held. Over real sockets with small buffers, under the race detector, with three streams stopping both ways for 2 to 6 s, no frame was wrong or took over 2.2 s. Real servers behind a relay that stalls single connections lost nothing; they still waited some 6 s now and then,
  probably where it hit the one for signals. Servers on 101206c and 2fa5c33 link and catch up with this one, and `twinlab scenario backlog` is as quick as on 2fa5c33.
- **Tried:** a detour of whole frames, for rounds alone, which cured only listings. To dial the connection again was weighed, and not built: it needs the same kept bytes, and a handshake on a path that is losing packets. In the review's test a new connection is stuck too.
- **Left:** at a round trip of 80 ms the detour carries 50 KB/s, so a reader of 200 KB waits 5.6 s (`Test...OnALongLink`, expected to fail). More would hold up the leases of a link that is narrow.
  There is none if the round trip is over 400 ms, if the connection has over 256 KiB in flight, or if the one for signals is the one that is stuck. A connection that moves a little starts its 2 s afresh.
- **Measured again** by the review of 50b7ed17, on real TCP at 20 ms: FETCH waited 17.6 s at 20% loss, and 30.6 s at 30%. A link that dropped 0.4 s in every 0.6 gave waits of 13.8 s and up to 7 UIDs. With packets over 1,420 bytes dropped, the link ended and returned every 8 s: over 200 commands waited more than 3 s, and messages had up to 8 UIDs. Those are fixed: [R15](R15-an-mtu-black-hole.md), [R17](R17-flapping-and-loss.md).
