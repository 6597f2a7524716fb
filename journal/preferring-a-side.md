# Which side gets the clients

**The problem.** A side that has linked may still lack its peer's records, or have a disk that can't keep up. Its clients then wait, while the other
side could serve them at once. The first router gave a side its accounts as soon as it had linked.

**Current.** `/readyz` says "catching up" until the peer is through its queue. The pair's own `current` would not do: it is the same on both sides, and
can't say which one is behind. A side that stayed up keeps its accounts through the catch-up after a partition, since it has their newest mail.

**Lagging.** Only the other side can tell, from the age of what it is owed. Three rules were weighed:

| rule | why not, or why |
| --- | --- |
| Behind by more than `peer.wait` at this moment | On a disk of 100 operations a second that age was anywhere from 0 to 490 ms from one look to the next, around a limit of 250. |
| Lagging until a change has crossed in time | It needs no clock. But an idle pair would keep a side out of its load balancer for ever. |
| **Every sample of a whole lease says so, either way** | Taken. The lease is how long a silent peer is given, so there is no new constant. A slow change counts against a side that lags already. |

Measured on one busy machine, with a real router and 20 connections that offer 100 deliveries a second, one side's disk held to so many operations a second:

| disk | for | times that the router changed sides | back after the limit was lifted |
| --- | --- | --- | --- |
| 20 | 30 s | 1 | 4 s |
| 60 | 90 s | 1 | 3.6 s |
| 100 | 30 s, 90 s | 1, 0 | 4 s |
| 200, 400 | 90 s | 0 | |
| not held, 1,350 deliveries a second | 20 s | 0 | |

Not measured: a slow disk with about one message a second. Quiet spells may then clear the state, and users go back and forth, with nothing renumbered.

**A load balancer sees one side at a time**, so a side must not step out on what it remembers: each might yield to the other's past. It asks its peer during
the probe, and says 503 only if that answers, is the better side, and its own state hasn't changed meanwhile. The router weighs both sides' own words instead,
as the better side may be out of its reach.

**A wrong guess.** The first test of lag sent 64 KiB messages on one connection over 256 KiB/s, and nobody was moved. That was right: each delivery waited for the peer,
which so was at most 81 ms behind. A peer lags only if one piece of work, or many clients together, put it past `peer.wait`.

**The age of mail on one disk** was too low in a busy account, as each crossing started its clock again: 0.8 s for a message of 3.4 s. People and the lab cut
links on its word, so it is now an upper bound.
