# A disk that is slow, but not dead

*Written for the first design: the loose link is gone from [the second](second-design.md).*

## The problem
With one disk held to 30 operations a second, [the same mail had up to five UIDs in 50 s](checks/separate-machines.md#a-slow-disk). A client of the healthy side runs out of patience
after 2.5 s, and ends the link. The next link's promotion needs some six syncs on the slow side, by our count, so it is cut off too. Home then shows the new numbers alone, and the next join must withdraw them.

No merge rule can avoid that: home can't know whether the peer has stored the verdict, and a client may have seen both sides. So the promotion must not start until it can finish.

## Options
| option | |
| --- | --- |
| Link less often (82a5a40). | Built and reverted. 40% fewer repeats, and 160 long waits, as each longer break left a backlog. |
| Stay apart until the disk is well. | Not built. New mail would be on one disk for as long as the other is sick, which is the worst time. |
| Hold back only the accounts that both sides have served. | Not built. The link would go on ending for every other account, and the held ones would fill the catch-up's window. |
| A **loose** link: facts and bodies cross, nothing joins, and no lease binds. | Kept. |

A loose link needed little that was new, as accounts already swap facts before they join. Both sides decide it from the same two hellos. Safety doesn't rest on that decision:
a side on a loose link never reports, issues a verdict or says that it has drained. The simulator makes every other link loose in a quarter of its seeds.

## When is a disk slow?
This took five tries. A review found the faults of each with stories on the real clock, and separate machines found the rest.

| rule | what was wrong |
| --- | --- |
| The mean time that a sync had been running, sampled at each beat, over 125 ms. | A busy disk that worked well went loose for good after one reset. One hang did for 4 s. An idle slow disk passed for well. A rebuild never ended. |
| The middle of the last three syncs, over 375 ms, and only if somebody was served alone. | We had worked out that a join fits below 375 ms. But syncs of 300 ms ended links under load, and promotions with them. Slow bodies didn't count. A restarted side forgot that it had served alone. |
| Half that for 60 s after a link has ended. | A short cut could then take just over 60 s to converge. It is now 50 s. And a disk that is relieved of rounds looked well for 2 s, so that the next full link kept a client for 4.1 s. |
| Slow bodies count for a third, and a report that was served alone reminds its side. | That cured the second rule's other faults, but not the early end. |
| It must be well for 4 s. | Kept. It still ended early in 1 pair of 24, and a client waited 5.0 s. |

We also tried dropping the rule in `link.beat` that live mail beside a stalled disk is no flood. It has to stay: it acts at once, and without it clients waited 4.35 s.

## The runs
Run 16 on [separate machines](checks/separate-machines.md#a-slow-disk): 50 s at 30 operations a second on b, and then at 50 on a. Each cell has four pairs, of which the second and fourth were flooded.
The variants are 100 and 10 operations, and a disk that slows during a partition.

| commit | | `renumbering`, messages | `prompt` | `available` | variants: `renumbering` | `prompt` |
| --- | --- | --- | --- | --- | --- | --- |
| e1fa69b | before | 63, 1,232, 55, 374 | 0, 1, 0, 3 | none | 2, 2, 0, 62 | 2, 0, 0, 2 |
| b580357, before a rebase | the second rule | 0, 920, 6, 477 | 0, 7, 0, 4 | 0, 0, 0, 5 | 0, 5, 22, 1 | 1 in all |
| e5709e5 | the third | none | 0, 0, 0, 3 | none | none | none |
| 79002ce | the last | none | none | none | none | none |

The last round is [with the others](checks/separate-machines.md#the-check-of-the-last-fixes).

## The price
- While it lasts, a client that crosses between the sides can miss mail (L5), and a busy pair whose disk stays slow never agrees on numbers. Status says so, and names the disk.
- A disk with syncs of 200 to 375 ms, on which a full link would have worked, stays loose after a cut: 51 to 52 s in our stories, and 54 s at most by the rule. Before, it caught up in 5 s.
  We didn't try arming the stricter figure only when a client has run out of patience: under the second rule, a disk that slowed during a partition had its first promotion cut off.
- A large join that itself makes a disk slow is given up once, as the healthy side's clients must not wait for it, and finishes when the disk has been idle for 20 s.
  With 8,000 changes and syncs of 200, 300 and 450 ms it took 30, 31 and 38 s, against 5, 8 and 10 s before (two runs each).
- `twinlab chaos` has no slow disk. The stories in `internal/node/loose_test.go` guard this, and the runs above were by hand.
