# Where the main job stands

[Batches](joining-in-batches.md), [the watermark](watermark.md) and [snapshots](snapshots.md) were each built on a few busy cores. These are their runs on 32 quiet ones, in turn, with every answer checked.
The runs themselves are in [the manual](../docs/performance.md).

## What each gave
| | until current | until safe | CPU |
| --- | --- | --- | --- |
| batches alone, over 50b7ed17: `split`, 50,000 mailboxes, 2 KiB | 0.64 | 0.64 | 0.65 |
| batches and the watermark (a17a5815), over 50b7ed17: `split`, 100,000, 32 KiB | 0.52 | 0.75 | 0.65 |
| the same (442ad6de): `deep`, 625 mailboxes | 0.71 | 1.01 | 0.91 |
| the same (just before bb7ace5c), over fcbe0728: a fifth of the working day | 0.79 | 0.83 | 0.80 |
| and snapshots (442ad6de), over 50b7ed17: `rebuild`, 25,000 mailboxes | 0.35 | 0.73 | 0.44 |
| the same (just before d9d56dec): a million small messages | | 0.54 | 0.30 |

Each is a ratio of medians of three. The watermark was never run by itself on a quiet machine.
Steady load on 64 connections is unchanged, within a wide spread: 7,198; 6,176; 6,264 a second, against 5,939; 5,803; 7,541.

## What is left
- **A catch-up** is 1.4 times a plain copy. Its CPU is 1.4 ms an account, against a floor of 0.31. The trials say that writing Pebble back lazily, and a body index that new mail needn't write, take off the next third. The first [did not](writing-back-lazily.md).
- **`deep` is no sooner safe**, though we expected the watermark to gain most there. One run was nearly twice as slow as its neighbour. That is not traced.
- **The working day** gained little, as its cost is for each change and not each account. Its commands' p99 rose from 1.0 to 1.5 s, which we put down to [L52](bugs/L52-rush-behind-a-catch-up.md), and have not measured since that fix.
- **A rebuild** takes 56 µs a message, where the stand-alone trial of the records took 11. The records are current after about 40% of the time, and the rest is the stream of bodies. Only nine cores are busy.
  Untried: more offers at once. The metadata written grows with the store, to 4.7 times its size at four million in one busy run. The body index, whose keys are random, is the suspect.
- **The side that is being rebuilt** answers more slowly than it did, as a convoy holds its accounts while it is installed. Doing that in parallel halved it in one run on six cores. Accounts of a million messages take gigabytes, and nothing heeds the machine's memory.
- **Not run:** the full sizes, `wide` and a long or narrow link on a quiet machine, the whole day, and ten million messages. On a link of 16 KiB/s a first open takes 2.5 to 2.9 s, where it took 2.2.

## What the checks missed
[S55](bugs/S55-a-client-waited-for-ever-after-a-snapshot.md), a client that waited for ever after a snapshot, passed 3,000 seeds, an attack and the promise check.
A story and three tests of real processes found it, under load: one of those failed 3 times in 4 before the fix, and 0 in 16 after. Why no seed found it has not been traced.

`twinlab bench bully` with `spray`, `botnet`, `sieve-crowd` and `forwards` passed three times each at fcbe0728 and b7bd6f2b. The other attacks have not been timed since.
