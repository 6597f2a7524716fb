# Copy-only links

## The problem
On a network that flaps, or loses a fifth of its packets, the link lived and clients waited for it ([R17](bugs/R17-flapping-and-loss.md)).
They should wait no longer than for a cut, while mail crosses no later than before. A link that is only narrow, long or busy, or that breaks once, must be left alone.

## What to do about a bad network
| option | verdict |
| --- | --- |
| Keep the link down until the network is calm | Simplest, but new mail stays on one disk for as long as the fault lasts. |
| Keep the link, and refuse a command after 3 s | The client only asks again, and mbsync skips for good a UID whose FETCH was refused. |
| Have a living link stop giving leases and verdicts | Every round, claim, request and catch-up that is under way would need a way to stop halfway. Not built. |
| **End the link, and make one that carries only logs and bodies** | Chosen. Ending a link is well tested. Facts that cross with no join are what a link that dies young leaves anyway. It costs a second or so of dialling. |

To the rules for clients a copy-only link is no link: a side is alone, and numbers the peer's mail once it has the body. So with clients on one side, only
mail that was listed and then fetched in the fault's first seconds gets a second UID.

Such withdrawn mail used to stay hidden until the join, which may now be hours away though its body has come. It is shown again at once if the peer says that it has served no client. If the peer has, it waits, as the join would make that a third UID.

Copied mail still counts as being on one disk. `Safe` may move only after a join, as the peer may have withdrawn a UID and not have said so.

## Telling a bad network
The evidence is TCP's, as for [stuck connections](stuck-connections.md). Four guesses were wrong.

| guess | what we saw | so |
| --- | --- | --- |
| A healthy link loses little. | A full line of 0.5 Mbit/s lost about 20%, and one of 2 Mbit/s 7%. Their round trips were 35 to 95 ms above the shortest, against 2 to 16 ms under random loss. | Loss doesn't count while there is a queue. |
| A full line always shows a queue. | With queues of 5 to 20 ms, lines of 1, 2 and 4 Mbit/s were all taken for bad. But at 2 Mbit/s small packets were lost a third as often as large ones. | Only small packets count. After any loss, 21 probes go out in the next 0.2 s, so that there are enough. |
| Long round trips mean a queue. | Lost acknowledgements lengthen them too. At 30% loss both ways, two runs of four "recovered" in mid-fault. Once that cost 294 messages a UID, and some two. A flap went unnoticed for 6 s. | The round trip's deviation is taken off its mean. That left about one false sample in a hundred. |
| Probes are free. | On the connections for bodies they compete for windows of one or two packets. What that cost was within the noise. | They go on the other seven. |

The network is bad once a sum of losses beyond one in ten reaches five samples' worth, which takes 1.25 s at least, or when it stalls for 0.7 s twice within 5 s.
One break, or one burst that overflows a queue, gives four samples at most. While a side has doubts it gives leases of half the length, in case the peer can't hand one back.

Lines of 1 Mbit/s with a queue of 10 ms, and 4 Mbit/s with 5 ms, are still taken for bad when they are full. Those hold under two packets, and the lab's line drops a small packet as
readily as a large one. Linux's `tbf`, at 2 Mbit/s and 10 ms with twice that offered, was not.

On a copy-only link TCP's timeouts stop doubling (`TCP_THIN_LINEAR_TIMEOUTS`, and `TCP_RTO_MAX_MS` of 1 s from Linux 6.15). We did not measure that by itself, nor on an older kernel.

## Figures
`twinlab scenario network`, 30 s of each fault at 20 ms, on a crowded machine. A client on side a downloads all mail. *Crossing* is the median time from a delivery on b until it has.
Rates are messages a second to each side. Each figure is one run; those of fcbe0728 are all that we made.

| fault, rate | longest wait: fcbe0728 | now | crossing: fcbe0728 | now |
| --- | --- | --- | --- | --- |
| 20% towards a, 4 | 3.0, 5.2 s | 1.0, 1.8 s | 2.4, 2.6 s | 1.1 s |
| 20% both ways, 2 | 5.0, 5.4, 8.8 s | 0.8, 0.8 s | 1.8, 4.1, 5.2 s | 1.2 s |
| 30% both ways, 1 | 6.4, 12.3 s | 0.5, 1.4 s | 7.8, 8.0 s | 3.0 s |
| 20% towards a, 20 | 10.1, 28.7 s | 1.8 s | 17, 18 s | 15 s† |
| down 0.37 s, up 0.17 s, 2 to 4 | 3.3, 10.1 s | 1.9, 2.7 s | 16, 17 s | 10 s |
| down 1.5 s, up 0.5 s, 3 or 4 | 2.1, 7.0 s | 1.8 s | 16, 17 s | 13 s† |

† Before the last change below. A crossing of 15 s means that little crossed before the fault ended. In a fast flap a new link takes 1 to 10 s to make.

No message had over two UIDs, and the sides linked 5.1 to 7.0 s after the repair.

Mail at first crossed later than before, in 2.9, 6.1 and 5.6 s in the first three rows. Clients had pulled it as urgent; now it all went as backlog, whose window shrinks to 8 KiB when little arrives.
A floor of 64 KiB gave the figures above. Setting `TCP_CONGESTION` to `bbr` on top gave 0.6, 0.6 and 3.1 s. We left that one line out, as most hosts would have to load and allow it.
