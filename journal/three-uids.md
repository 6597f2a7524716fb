# Three UIDs for one partition

`twinlab scenario slow-disk --iops 20 --when partition` showed a message under three UIDs in about half its runs ([finding 6](checks/second-design-check.md#findings)).
The simulator's judge now counts a message's UIDs on both sides together, and found the same in 10 seeds of 10,000. There were two causes.

## Mail that crossed after the partition
Side b had shown it, and sent its fact on the new link. Its report waited for a slow sync. Side a gave the join a second, and then numbered the message too. The join replaced both UIDs.

| option | |
| --- | --- |
| **Always wait for the join.** | Taken in the end. Behind a large backlog the owner waits for all of it, on a healthy side. |
| Never number the peer's mail before the join. | Beside a slow disk, a shows a folder without mail that it has. |
| Wait for the peer's disk, but show our own view while facts are crossing. | Taken at first, and a mistake: it [showed stale folders](bugs/R1-own-view-on-a-link.md), and lost mail in two ways. |

The simulator found two more ways in. A leader that has restarted is not alone, but must not go ahead either. A leader's STORE brings the view up to date first, and so has to wait too.

The wait of a second used to apply to any peer that was alone, even one that had shown nothing. That was the p99 of 1 s on the healthy side. Only a live mark calls for it now.
In four runs side by side, p99 was 283 to 293 ms.

## Mail that was crossing at the cut
We guessed that the first cause was the only one. But one of those four runs still failed, with two deliveries that a had taken 23 ms before the cut. Side b, the leader, had stored and
numbered them, and its verdict was lost. b must show them, since a may have told the MTA that they were on both disks, and then died. a must show them, since it can't know that b has them. Neither can use the other's UID, and
the join can keep neither, as a client that visited both has forgotten one and is past the other. A protocol can avoid that, but [only at a price](bugs/R11-three-uids.md). Each side went alone once, and each gave one new UID.

So the scenario asked too much of those few messages. It now holds a delivery that was under way at the cut to one new UID on each side, and all others to one on both together, as before.
