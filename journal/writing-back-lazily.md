# Writing Pebble back lazily

The review of 50b7ed17 found that a journal of steps, with only each account's net change given to Pebble, saved 30% of a delivery's CPU and a fifth of a catch-up's.
We tried it again after [batches](joining-in-batches.md) and [the watermark](watermark.md) had landed. **No profile shows a gain, and it is not in the product.**

## The ceiling
A write-back can save only part of the first two rows. These are percentages of the CPU at 294e0dbc, on four cores.

| | `steady`, 64 connections | `split`, 20,000 | `day`, 4,000 |
| --- | --- | --- | --- |
| committing steps | 10 | 8 | 8 |
| flushes, compactions and Pebble's other work | 1 | 5 | 15 |
| reading accounts | 5 | 14 | 23 |

Of a delivery's 28 keys on both sides, about 22 are still written if the account rests after its round, the journal's among them. Those that go are the cheap ones.
The cost is the first walk down the memtable's skip list, which misses the cache at each node and took 30 to 45 µs here. A memtable already drops overwritten keys when it is flushed, so compactions have the same work.

## The trial
[The patch](writing-back-lazily.patch) keeps an account's own keys in an indexed batch, adds each commit to Pebble as one sequential key, and replays those at a start. It writes back every 3 s, at 512 keys, and when the account leaves memory.
References to bodies, and the lists that span accounts, are written through. It applies to 55b6fb1e, and ignores backups, salvage and readers without the account's lock.

The machine's speed varied by a quarter between runs, so go by the shares of a profile. Each cell is without, and then with.

| | `steady` | `split`, 20,000 | `day`, 3,000 |
| --- | --- | --- | --- |
| writing metadata, with flushes and compactions, % | 17.5 → 17.0 | 23.0 → 22.6 | 24.4 → 23.4 |
| reading it, % | 6.8 → 5.5 | 14.0 → 19.2 | 20.8 → 22.0 |
| CPU: ms a message, or s | 1.26; 1.02; 0.98; 0.93 → 1.31; 1.10; 0.98; 0.91 | 12.4; 11.2; 13.0 → 12.2; 15.3; 17.3 | 16.2; 14.9; 16.3 → 12.8; 11.5; 12.3 |
| memory, MiB | 284 → 345 | 499 → 572 | 622 → 757 |

The first three pairs of `steady` ran at the same time. Every answer was checked.

**The day's seconds disagree with its shares**, and we can't explain that. Two more pairs, with 2,000 accounts, gave 10.4; 9.9 → 12.2; 7.0, so it won four of five. The rules and the link were cheaper in the same proportion, which a write-back can't cause.
Two of the runs without it took 8 and 11 s to be safe, where the rest took 4 to 5. A build of half an hour later, with no write-back, took 10.9 s of CPU. It deserves a run on a quiet machine.

The first version never finished `split`. A batch's iterators were older than a write-back, so a step read stale keys. Each reader of Pebble would have been such a trap.

## Why the review saw more
We think that it credited the write-back with the shared iterator, which batches have since brought. Its runs of `steady` also lasted 5 s, on 2,000 accounts that never left memory, so little was ever written back.
It had no log in Pebble, no outbox and no collection either. We did not repeat it to tell these apart.

## Fewer lookups instead
Reading has no peak: no caller but the body index has over 1.5% of the CPU. An account of the working day took 145 lookups on both sides: 69 of messages, 30 of entries, 29 of omissions and 8 of repeats.

| change | what it saves | |
| --- | --- | --- |
| An omission is looked up once for each use, not two or three times. | Those lookups fell from 29 to 15. | kept |
| An account remembers between steps that it has no record of a kind. Only steps in a batch did, each for itself. | Lookups of repeats fell from 8.3 to 5.7, and outside batches from 3.0 to 0.5. | kept |
| The outbox is not renewed while a backlog shrinks quickly, and a renewal passes over accounts that only await bodies. | Renewals took up to 7% of `split`. Not measured since. | kept |
| A start reads no head of an account that it knows. | With the row above, lookups of heads fell from 2.3 to 1.1. | kept |
| Huge pages for Pebble's memory. | 1.23; 1.02; 0.98 ms a delivery, beside 1.26; 1.02; 0.98. | no |
| A cache of each account's latest keys. | Half of the lookups are of a key that it has used before, but those are the cheap ones. We reckon 2%. | not built |

Together that is 124 lookups for 145, counted in one run of each with 1,000 accounts. We expect 3% of the CPU, which was below our noise.

What is left: a delivery takes 0.9 to 1.0 ms against a floor of 0.22, of which system calls are 17%, packing and hashing 18%, and the skip list 13%.
In a catch-up the largest single reader is the search for bodies that have already come, at 3 to 6%.
