# Deleted bodies cross with their neighbours

**The problem.** On 32 cores, at bf342e8d, a fifth of a working day (20,000 mailboxes, mail of 2 KiB, a round trip of 20 ms) was current in 5.2 s and safe in 10.5. The target is 6.
1.1.0, which copied no deleted mail, was safe in 4.6 to 5.2.

**How we knew.** A timeline of 4,000 mailboxes on four cores. Live mail was safe 0.04 to 0.4 s after current, and the rest was the bins. Their records had all been read in 0.4 to 0.8 s, and the parts then waited for their bodies.
Goroutine dumps had up to 1,587 runs of bodies waiting to be indexed, out of at most 8,192 bodies that were asked for.

Mail lies on disk in the order in which it came. A part's thousand bodies belong to some 150 accounts, so they lie all over the backlog, and each is nearly a run of its own: a read past the cache, a frame, a goroutine and a commit.
One worker serves a request, and eight requests are under way. So at most eight reads were, whatever the cores. And the backlog's stream had just read all those bodies, as the gaps between live ones, and thrown them away.

## Options
Only the last was built.

| option | why not |
| --- | --- |
| More readers for a request, and a larger window | A body would still cost a read and a commit. |
| The sender sorts all that is asked for | A window of 8,192 is a thin sample of the backlog, so each would read all of it again. |
| A second stream, of deleted bodies, after the live one | It keeps live mail first on any link. But it reads the backlog twice, and the bins would need a call to wait for it. |
| They go along in the one stream | Chosen. It costs no read, and nothing in the protocol. |

- **Only on a path that has lately carried 100 Mbit/s.** On a narrower one live mail goes first, as before, and the link is slower than the reads anyway. `Link.Wide` would not do: it is true from about 4 Mbit/s.
- **Only up to 16 KiB as stored.** Large ones are most of the bytes, and worth a read of their own. So live mail waits for little.
- **Not to 1.2.0, nor from a disk that is being rebuilt.**
- **It is only a short cut.** The bins are copied as before, and pull what isn't here. "Safe" means what it did.
- **Collection waits.** These bodies come well ahead of their records, and a pass would take them for garbage. So a routine pass begins no sooner than 20 s after the last offered body. One for want of space, or after a large deletion, doesn't wait.

## What it gains by itself
`twinlab bench catchup --shape day --depth 10 --mean 2048 --round-trip 20ms`, with a session for five mailboxes and 200 live deliveries a second. Both sides and the lab shared four cores of a busy machine, with probes for the timeline. Every answer was right.

| mailboxes | | current, s | safe, s | copying the bins, s | bodies pulled for them |
| --- | --- | --- | --- | --- | --- |
| 4,000 | before | 5.46; 6.62 | 8.52; 8.84 | 2.72; 2.00 | 21,111; 21,088 |
| | after | 5.34; 5.22 | 6.66; 6.15 | 1.15; 0.78 | 446; 532 |
| 6,000 | before | 8.82 | 13.8 | 4.94 | 31,897 |
| | after | 9.80 | 11.3 | 1.36 | 222 |

The builds took turns. At 6,000 it was current a second later, which may be the stream's share of cores that were short: 4,000 didn't show it.
With the stores in memory, the bins of 4,000 took 1.53 s before, in one run.

On 32 reserved cores, with 20,000 mailboxes, it was current in 5.26, 4.97 and 5.42 s, and safe in 6.94, 6.59 and 7.15. The one run before had 5.24 and 10.5. A plain copy of those bytes takes 0.5 to 0.6 s, so the records' CPU is all that is left: the target of 6 s is missed.

## Wrong guesses
We looked for a pause of the throttle, a sleep, a check of the index or a sync in a row between current and safe. The check takes 0.04 to 0.07 s, and none of the others showed.

## What is left
- **The records.** They cost about 45 µs each on the side that copies them: a third is eight lookups for each, a fifth is opening each account twice before its step, and the rest is the step and its commit. For 110,000 that is 5 s of CPU, in three to eight turns. To begin before current would only take those turns from the joins.
- **A rebuild still pulls deleted bodies account by account.** Its bins are copied long after its stream, so collection would have to wait for them by name, and not by the clock.
- Until the pair is safe, status takes these bodies for live ones that have crossed. So the backlog that it shows falls a little early, though never to nothing.
