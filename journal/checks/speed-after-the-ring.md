# The catch-up, the ring and the waits, on 32 cores

Three runs in turn with 43dbbf6a on 32 reserved cores, with every answer checked. [The manual](../../docs/performance.md) has the figures and commands. The catch-up and the rate are of 4797aa3c's change, before the last fixes, and the waits of abede7ce.

| | target | | |
| --- | --- | --- | --- |
| a fifth of the day: safe | 6 s | 6.6 to 7.2 | **missed**. 43dbbf6a was not run again: it had 168 to 172 s. |
| meanwhile, the longest command | 3 s | 0.3 to 0.7 | met |
| a rebuild of 20,000: safe | 3 s | 1.6 to 1.7 | met, but its ack p99 is 102 to 119 ms, from 48 to 98. Not traced. |
| the quarter `split`: ack p99 | 40 ms | 78 to 233 | **missed**, before the ring. See [the workers](../workers-follow-the-acks.md), which also make it current later. |
| the steady rate | 1.6 times | 1.3 to 1.5 | **missed** |
| slow syncs: ack p50 | 27 ms | 37 to 38 | **missed**. Two syncs are still in a row. |
| a kill, a stop or a cut: deliveries; that side's users | 350; 400 ms | 330; 312 | met at 500 deliveries and 600 commands a second, with the link cut in the lab's wire. A mute cut misses both (MU1, MU2). |
| a flapping link: ack p99 | 150 ms | 211 to 215 | **missed** with no third machine |

**Not run:** the full day, `wide`, `deep` and `split` at full size, `dense`, and metadata of 20 million messages.

**A wrong guess:** that the day would be safe as soon as it was current, once the round trips were gone. Four busy cores and 3,000 accounts showed 0.4 s between the two; 32 cores and 20,000 showed 5 s, of [scattered reads](../deleted-bodies-cross-with-their-neighbours.md).
