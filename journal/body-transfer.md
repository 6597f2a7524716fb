# Moving bodies

The machine was loaded, as [body-storage.md](body-storage.md) describes. The benchmarks are in `internal/replication/bodysync`, with both sides on one disk.

## As asked, or in disk order
A backlog is asked for account by account, which is a random walk over the sender's disk. Before building a sorter, we measured
the most that one could gain, by asking in sorted order with a cold cache:
`go test ./internal/replication/bodysync -run - -bench 'CatchUp/(shuffled|windowsorted|diskorder)' -benchtime 70000x` at cefae35.

| order | bodies a second |
| --- | --- |
| random | 23,300, 21,800, 23,000 |
| sorted within each 8,192, which is all that the sender knows of | 24,500, 21,600, 20,900 |
| wholly sorted | 20,600, 21,600, 20,000 |

There is nothing to gain on this disk with a read for each body, so at first bodies were served as asked, 32 at a time. Joining neighbours into one read was
not built then. Its limit is the ratio of 1 MiB reads to random 24 KiB ones, 2,680 to 2,030 MB/s, and only if the sender knew the whole backlog,
so that no account was finished until the end. One buffered run did gain much from order (33,500 against 18,600), through read-ahead.
A spinning disk, or one with few operations a second, would favour disk order; we had not measured one.
We then met one, and built it: see [catch-up.md](catch-up.md).

## A full link with a short queue
TCP fills whatever buffers the path has, and live mail shares them. So the ferry keeps in flight what the path delivers in a round trip
and a little more, plus 1 MiB. Each track had its own window when this was measured; [now they share one](slow-links.md). At 1 Gbit/s, with 500 live deliveries a second (`-bench CatchUp/gigabit -benchtime 50000x`, two runs):

| round trip | link full, start included | live body durable on the peer (one way): median, p99 |
| --- | --- | --- |
| 1 ms | 99.8% | 7 ms, 28-30 ms |
| 80 ms | 95.5% | 46 ms, 63 ms |

We feared that scheduling noise would shrink the window on loopback. Raising its floor to 16 MiB changed nothing:
`twinlab bench catchup --shape wide --messages 80000 --mailboxes 20000` took 5.7, 5.5 and 6.0 s, against 6.1, 5.2 and 5.4.

## A body crosses once
Metadata can overtake the push of its body, and the peer then asks for it. Each request says how many pushes the asker has taken,
so the sender knows which are still on their way, and ignores requests for those. This costs no round trip.

## The limit that wasn't the disk
Live bodies stopped at 13,000 a second whatever we did to the writers, and we blamed the shared disk. An execution trace showed senders
waiting for the link six times as long as for the disk: each frame was handed over an unbuffered channel, and so waited for a goroutine to wake.
Reading 64 frames ahead took `-bench Live/crowd -benchtime 80000x` from 13,400 and 13,900 to 21,400 and 23,500 a second.
The live figures in [body-compression.md](body-compression.md) are from before that.
