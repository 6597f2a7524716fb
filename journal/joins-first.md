# Joins first

**The problem.** With 400,000 mailboxes the pair was current only when it was safe, after 47 s, and the target is 15. More workers had not helped, and we didn't know why.

The figures are single trials of `split` from one kept backlog, with no read-back, on 20 cores of a machine that others were using. Two trials of one build differed by up to a fifth in `safe`,
as the disk halves its speed after some 25 s of load. So only the large differences mean anything. The checked runs are in [earlier-runs.md](earlier-runs.md).

## Where the time goes
Side a, over a whole catch-up, in seconds of CPU:

| | of 343 |
| --- | --- |
| seeking keys in Pebble, in 7 to 9 levels, at some 13 µs a key | 89 |
| its flushes and compactions | 41 |
| commits | 25 |
| allocating and collecting | 34 |
| system calls | 26 |

Up to a third of the steps' time was not for joins: we measured a fifth for crossing off, and estimate the rest for hearing of it. Once an account's bodies have come it is loaded again to cross them off, and then on the other side to hear of that.

**Why more workers don't help.** With 12 workers on all 32 cores the pair was current no sooner than with 8 on 20 (28.7 and 29.1 s), and took a third more CPU. A loop that touches no memory
ran 30% slower in 32 copies than in 16, so some of these virtual cores share real ones. The rest is locks: the workers spent 59 s waiting, for 73 s of work, half of it for Pebble's commits.

## What was tried
| | current; safe, s | CPU, both sides, s | |
| --- | --- | --- | --- |
| as it was | 46.7; 47.4 | 766 | |
| **No crossing off until the pair is current**, then in the order of the accounts' names, and without reading each message | 33.2; 46.6 | 707 | kept |
| and 8 workers, with twice or four times as many accounts joining | 28.6; 38.3 and 30.1; 37.0 | 626 | no: `wide` gained nothing (22.7; 37.7 against 23.3; 35.0 and 25.4; 34.2), and more accounts take more memory |

The rest had the first half of that change, 8 workers and the larger window, which alone gave 29.1; 44.3 and 674.

| | current; safe, s | CPU, s | |
| --- | --- | --- | --- |
| Pebble's `Get` for an account's head, which stops at the first level that has it | 29.2; 45.2 | 660 | no |
| and fewer, larger levels | 32.5; 44.2 | 754 | no |
| memtables of 64 MiB; the same with later compactions | 30.8; 43.4 and 28.2; 38.4 | 713; 634 | no: two more trials of later compactions wrote no less |
| blocks of 4 KiB | 30.4; 41.3 | 682 | no |
| huge pages for Go's heap; for Pebble's memory | 29.3; 39.1 and 26.4; 37.1 | 652; 618 | no, though the second may be real. It needs `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` before the start. |
| `GOGC=200` | 26.8; 35.9 | 596 | no: 1.4 GiB |

We also thought of reading all of a small account in one scan. That would flatter a benchmark whose mailboxes hold three messages, and do nothing for real ones.

## A rebuild searched for what couldn't be there
The empty side spent 42 of its steps' 68 s on some forty scans for each account, to clear folders that it had never had. One scan now shows that an account is blank, and the sound side skips empty folders.
With 200,000 mailboxes that took current from 27.8 to 21.0 s, and safe from 29.5 to 25.1.

## Why opens were slow in `wide`
Nearly all the slow ones came in the first second, and ended together. A side that has just started compares its account file with the peer's before it lets anybody log in, and that takes 0.64 s for 400,000 lines.
A real pair has 5,000. We left it.

## What is left
- **We are still slower than the first design** at full size, in turn on a reserved machine: 47 to 48 s against 35 to 43, with 1.7 times the CPU. There the pair was current after 38 to 40 s, and not the 33 of our trial on 20 cores.
- **Current in 15 s** needs half the lookups. The log's tail and the list of lacking bodies could lie in the account's head, or that list be kept once for all accounts. Neither was built.
- **Safe** is bounded by the disk, and a third of what we write is not bodies: 0.9 GB of log and 3 GB of tables on each side, most of them compactions.
