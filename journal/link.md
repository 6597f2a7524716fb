# The link

The transport has to carry a backlog faster than a disk writes it, keep heartbeats clear of that backlog, come back at once
after an outage (the catch-up clock includes redialling), and cost an idle server next to nothing.

Figures are from `go test -run - -bench . ./internal/replication/peer ./internal/lab/wire` on a shared 32-core machine, over loopback.
The variants were one-line edits, and weren't committed.

## Seven connections, not one
A heartbeat that shares a TCP connection with mail waits behind everything in the socket's buffers, and one TLS
connection is bound to one core at each end. So each stream has its own connection, and TCP does the flow control.

| 32 KiB frames through the lab's wire, three runs | MB/s |
| --- | --- |
| four bulk streams (kept) | 2,890-3,050 |
| one bulk stream | 670-720 |
| four, no buffer between TLS and the socket | 2,740-2,800 |
| four, the receiver doesn't call `Recycle` | 1,380-1,420 |

The buffer was expected to matter most, as TLS makes a system call for each 16 KiB. It gives 6%. Reusing received frames gives
a factor of two, in a benchmark whose small heap makes the collector run often.

`SendWait` copies into the stream's queue. Writing from the caller's memory would save that copy, but a cancelled call would
then leave half a frame on the connection.

The price of seven connections is seven keepalives: an idle side uses 0.39% of a core and sends about 630 bytes a second.
An eighth came later, for long verdicts: see [review.md](checks/review.md). So did one for requests for bodies: see [waits.md](waits.md).

## Choose on one connection, then dial the rest
Attempts start every 100 ms, from both sides. Were each a whole bundle, a black hole would collect 140 connections a side
and deliver them all when it heals. So an attempt is only the Control connection. Side `a` chooses one, and its dialler then
opens the other six at once. Across a round trip of 80 ms a link takes 375 ms, and 14.5 KB with the attempts that lost.

The first version, having chosen, only waited for the other six. If the chosen connection was stale, that cost the whole
timeout of 2 s, which is as long as a lease. It now watches that connection, and starts again when it hangs up.

## The key
Go's TLS has no external pre-shared keys. Each side's Ed25519 key is therefore derived from the pair's key, and the
certificate carries the protocol version, so that side, key and version are all settled by the TLS handshake itself. Anybody
who can connect sees a public key, and can test guesses against it: the pair's key must be random, not a password.

Key exchange is X25519 alone. Go's default adds ML-KEM, which took the handshakes from 14.5 KB to 40 KB. That gives up
protection from someone who records the link now and has a quantum computer later. To have it, delete `CurvePreferences`.

## The lab's wire
It splices through a pipe, with the faults between the two halves: 9,500 MB/s over four connections. Capped at 1 Gbit/s it carried
125.3 MB/s, and 120.6 over three seconds with an 80 ms round trip. It ends TCP at each side, so it shows delay but not
what delay does to TCP's window, and no packet loss. Those need real machines.
