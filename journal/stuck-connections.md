# Connections that the network has stopped

## The problem
The review of 50b7ed17 ran a pair on the kernel's TCP with packets really dropped, which the lab's relay never did. Two faults stop some of a link's
twelve connections and spare the rest: an MTU black hole ([R15](bugs/R15-an-mtu-black-hole.md)) and one bad path among several ([R16](bugs/R16-one-bad-path.md)).
`twinlab scenario network` now plays both, in two namespaces joined by TUN devices. It carries the packets itself, as the kernel that we test on has no netem.

## Noticing
| option | verdict |
| --- | --- |
| A shorter silence for each stream than 8 s | Needs keepalives four times as often on twelve connections, and can't tell a lost packet from a frozen peer or a long queue. Not built. |
| The detour's "stuck" ([R7](bugs/R7-a-stuck-stream.md)) | Known after 2 s at best. A lease on top is over the 4 s allowed. Not built. |
| **TCP's own count of timeouts** (`TCP_INFO`, four times a second) | Chosen. It costs no packet, and a frozen or starved peer's kernel still acknowledges, so only the network can raise it. It is blind behind a proxy. |

A connection is stuck once it has timed out twice and stood still for 1.25 s while others got on. A narrow line that is full drops packets too, and at 0.5 Mbit/s
we saw second timeouts every few seconds. So nothing counts while round trips show a queue.

## Ending the link
After an ordinary goodbye its sender still waits out the lease that it gave: 1.25 + 2 s. And the goodbye may be on the connection that is stuck. So a side
*abandons* the link: it says goodbye on the eleven other connections, and the peer answers likewise, which hands back both leases. Each side then leaves half a second
and six round trips for a new link. With one bad path that comes in time, and nobody serves alone.

## Making the next
- **Proof.** Each connection carries a full segment there and back. We first asked that of every link. It failed `TestAResetAtAnyMomentAfterAStart`: at 20 KB/s
  the 36 KB doubled the time to link, and a side that had just started served alone. Now it is asked only after a link that the network failed. Either end says so by ALPN, so other links cost no extra round trip.
  Padding the TLS handshake would save the proof's round trip, but then status could not tell this fault from a frozen peer.
- **Dialling again.** A second try for the same stream would need the two ends to agree on which one won. Instead a connection gets its stream only once it is up, from the dialler,
  so any stands in for any other. A listener on 50b7ed17 takes that as it is. More are dialled only after a lull on all of them, as on a narrow line they would only slow the rest.

## Figures
20 ms, 40 deliveries a second, clients on one side; one run each.

| fault | fcbe0728 | now |
| --- | --- | --- |
| MTU, both ways: longest wait; links ended | 8.0 s; one every 8 s | 1.6 s; 1 |
| the same towards the clients' side; away from it, at 4 a second | | 1.8 s; 0.7 s |
| one path in four: apart for | 24 s, until the fault ended | 0.37 s; 0.43 s at 2 a second |
| one path in two | | 3.0 s |

## Why the detour stays
A review of 43dbbf6a asked whether abandoning a link had made [the detour](bugs/R7-a-stuck-stream.md) needless: it is 302 lines, and copies every byte that is sent.
We switched it off and ran the stories of stuck streams. A listing then took 5.95 s and a read 5.5 s, where the promise is 3 s and both pass with it.
Those stories have no kernel whose timeouts could be counted, just as a link through a TCP proxy has none. So it stays for as long as such a link is supported.
