# A backlog is read once

**The problem.** A change cost 0.19 to 0.23 ms of CPU in a full day's catch-up, against 0.13 in a fifth of it. By the profiles the difference was lookups of single keys, and garbage.
The returning side's first level in Pebble is then 11 to 25 tables deep, and a lookup there took up to 190 µs.

## What was changed
| | before | after |
| --- | --- | --- |
| A join's messages | A lookup for each, to send, to number and to trim the log; and on the other side one that misses, and one more for a double | One pass over the account, if they are a twelfth of it. They and the log stay in memory until the join is over, up to 2,048 lines or 1 MiB. |
| A presumed verdict | Only for a backlog of one chunk | For one window, which saves a step on each side |
| Sifting an offer | A lookup for each deleted body, in no order | Their list is read once, in order |
| Collecting garbage | Whenever the heap has doubled: 88 CPU seconds | In a catch-up of 4,096 accounts or more, once the garbage is 1/32 of the memory, up to 3 GiB |
| A start | Pebble's opening waited for the compaction that its flush began: 0.25 s | Compactions begin after it |

[Where the time goes](where-the-time-goes.md#the-dense-pair) has each one's gain, and the trials that were not kept.

## Blind rows were not built
A trial had sent each new message as its stored record, which a side with no changes of its own wrote with no merge. In replay, with no clients, that took a change from 56 to 38 µs. With clients it was 95 to 89, of 127 at first: five sixths of the gain needed no rows.
After the changes above, we put what rows could still save at 10 of the returning side's 340 CPU seconds. For that, every message would have a second way into a mailbox, past the guards for clones, with a gate for old peers.
Folding a message's superseded lines into one would save about 1.5%.

## What gained nothing
- **More workers.** With 8, 12, 16 and 24, a fifth of the day was safe in 4.7, 4.9, 4.6 and 4.4 s, and the ack p99 went from 66 ms to over 100.
- **Four compactions at once from the start.** They took what the lookups saved.
