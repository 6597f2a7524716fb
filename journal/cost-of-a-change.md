# What a change costs in a catch-up

**The problem.** [Batches](joining-in-batches.md) made an account cheap, but the working day has fifty changes for each, and gained little. All of it was current in 38 s, against an aim of 25.

## How we looked
We kept both data folders at the end of an outage, and replayed the catch-up with each build, with no clients. The machine was busy, and two runs of one build differed by up to a third. So we counted the calls to the store instead.
These are thousands, for 200,000 changes in 4,000 accounts.

| change | what it saves | before | after |
| --- | --- | --- | --- |
| A side that is apart binds its log's last pages into one every four lines, up to 1 KiB. | the leader's keys read from the log | 646 | 42 |
| | its keys deleted | 222 | 16 |
| An omission is stored only if it outlasts its step. | the follower's keys written or deleted | 42 | 1 |
| | its lookups | 60 | 3 |
| A vanished UID is looked up only if the index has it. | its lookups | 47 | 4 |
| A decoded list, and a chunk of changes, is allocated once. | growing them was a fifth of the bytes allocated | | |

**The seconds did not follow.** The pair's CPU was 9.6; 10.1; 10.1 s before, and 9.8; 9.7; 10.0 with the second and third changes. With the first too, on another backlog, it was 10.8; 9.6; 10.5.
We had reckoned on a fifth, at 4 µs a key. But these keys were neighbours, and so the cheapest. The replay also flatters nobody: its leader had been killed, and so began by renewing its outbox.

We kept them, as they are small and a cold disk has fewer blocks to read. Binding moves work into the outage: one short scan and about 500 bytes for every four changes.
A range deletion would have been simpler, but Pebble sorts a memtable's ranges again after each new one.

## The window was too small
The whole day, replayed so, takes 137 CPU seconds on the leader and 182 on the follower: 0.064 ms a change, or 10 s of 32 cores. So the processors alone don't explain 38 s.
A join lasts two round trips and two syncs, and the window let about 14,000 changes be under way. At 20 ms that allows no less than 20 s.

`catchup --shape day --mailboxes 8000 --depth 10 --mean 2048 --sessions 300 --commands 600 --round-trip 20ms`, in turn on 32 reserved cores, with every answer checked. Only the third runs had a quiet host.

| | current, s | ack p99, ms | MiB |
| --- | --- | --- | --- |
| a slot for every 4 changes | 3.04; 2.52; 1.95 | 266; 114; 84 | 986; 980; 1,043 |
| **for every 16** | 2.10; 1.84; 1.73 | 143; 96; 83 | 1,000; 1,056; 1,069 |
| and twice the slots for each of 12 workers, not 8 | 1.87; 3.12; 1.59 | 106; 448; 94 | 1,060; 1,137; 1,130 |

We took the second. In `split` at 30,000 mailboxes the third was a tenth sooner current in its quiet run, but later safe, and its p99s rose from 62 ms to 94 and 115. One earlier run of the first two, on a very noisy host, was a tie.

## What is left
The profile of the whole day is flat. These are percentages of each side's CPU.

| | leader | follower |
| --- | --- | --- |
| lookups of an account's records | 18 | 13 |
| lookups of bodies | 15 | 9 |
| the memtable's skip list, in commits | 3 | 14 |
| flushes and compactions | 8 | 16 |
| decoding | 9 | 5 |

- The leader looks up each body that may have been deleted, a third of all. To leave those out unasked would save 4%, but mail that another recipient still has would then be pulled one by one.
- The longest waits come when half of the clients arrive at once, and all their joins share the processors. Taking those in order would shorten the mean, but not the longest. We did not try it.
