# What a delivery waits for

*Written for the first design: waiting a whole lease for a slow peer is gone from [the second](second-design.md).*

Two choices set a delivery's latency. We built the other side of each, and ran all three builds in turn, three times:

    docs/performance/row.sh paced --duration 3s --mailboxes 500 --quiet 300ms --round-trip 80ms --server PATH

and likewise `flat`, and `1ms`. The 32-core machine was busy (load 33 to 103), so the flat-out rates at 1 ms say nothing, and only
the medians are steady. [Every run](runs/trade-offs.txt) is kept.

## One sync, or both sides'
| round trip | figure | kept | one sync (38e5aaf) |
| --- | --- | --- | --- |
| 1 ms | ack p50 at 500 a second, ms | 6.54; 4.91; 6.09 | 3.40; 2.17; 2.82 |
| 1 ms | ack p99, ms | 14.5; 7.69; 12.2 | 10.8; 7.86; 7.59 |
| 1 ms | lag p50, ms | 1.31; 1.15; 1.36 | 5.44; 4.05; 4.77 |
| 1 ms | flat out, replicated a second | 15,046; 12,251; 5,197 | 12,344; 12,108; 8,462 |
| 80 ms | ack p50 at 500 a second, ms | 86.9; 85.1; 87.9 | 2.55; 2.50; 21.9 |
| 80 ms | ack p99, ms | 94.9; 95.2; 96.3 | 8.08; 11.3; 153 |
| 80 ms | lag p50, ms | 40.9; 40.9; 41.2 | 122; 122; 124 |
| 80 ms | flat out, replicated a second | 2,357; 2,312; 2,360 | 13,015; 7,867; 7,997 |

Waiting for the peer costs a round trip and about 2 ms. Flat out at 80 ms it caps the rate at connections over round trip: 256
connections got 2,800 acks a second, under a third of the other build's. A distant pair needs more LMTP connections.
The lag is counted from the ack, so an earlier ack only moves the wait there.

**We keep both, whatever the price.** After one sync, a disk that dies takes acknowledged mail with it.

## Sending the body before our own sync, or after
| round trip | figure | kept | after (6e54108) |
| --- | --- | --- | --- |
| 1 ms | ack p50 at 500 a second, ms | 6.54; 4.91; 6.09 | 8.04; 5.68; 6.43 |
| 1 ms | ack p99, ms | 14.5; 7.69; 12.2 | 16.0; 14.3; 11.5 |
| 1 ms | lag p50, ms | 1.31; 1.15; 1.36 | 1.52; 1.12; 1.46 |
| 1 ms | flat out, replicated a second | 15,046; 12,251; 5,197 | 13,823; 8,671; 6,342 |
| 80 ms | ack p50 at 500 a second, ms | 86.9; 85.1; 87.9 | 85.3; 84.8; 86.8 |
| 80 ms | ack p99, ms | 94.9; 95.2; 96.3 | 94.0; 94.6; 101 |
| 80 ms | lag p50, ms | 40.9; 40.9; 41.2 | 40.6; 40.7; 41.0 |
| 80 ms | flat out, replicated a second | 2,357; 2,312; 2,360 | 2,454; 2,351; 2,326 |

Sending first overlaps the two syncs. At 1 ms it won each of the three rounds, by 0.3 to 1.5 ms at the median. At 80 ms it
lost each by about as much, which we can't explain except as noise: so on this fast disk the gain is not proved. **We keep sending first.**
It should save one sync, which matters on a slow disk (not measured), and it risks nothing: a body means nothing until a fact names it.
