# Joining in batches

## The problem
At 50b7ed17 an account of `twinlab bench catchup --shape split` cost six times its floor of 310 µs, which is its bodies and 130 µs of `core`. The profile had no peak. Each of its seven steps
passed singly through tables, locks, queues and sockets, and that showed under every other name. The review of 50b7ed17 tried a second path for idle accounts, with frames and seats of its own, and saved 31 to 42% of the CPU.
That trial held locks across round trips, left out the witness and the peer's position, and passed over busy accounts and those with 64 changes, which is half of a working day's.

## The decision: batch the driver, and keep one protocol
All that the trial shared can be shared by ordinary steps. So there is no second path, no new frame, and nothing to admit an account to or hand back.
Each frame still has the durable position, and a rising mark still reaches the witness, because the same code sends and commits. An account with a long backlog gains too, and so does a link with 50b7ed17.

| | how | without it, CPU |
| --- | --- | --- |
| One sync and one write | A worker runs the steps of some 64 neighbours, and only then asks for the sync and wakes the socket. The peer reads them together, so its steps are a batch too. The last acknowledgement is no longer urgent. | +8% |
| Shared iterators | Each keeps its place in Pebble's levels. A step reads a key that it has written through its own batch. Six misses in a row start a scan, which may show that the account has no record of that kind. | +10% |
| One commit for 16 accounts | Or after 2 ms, by a timer. It spares waiting, and so shows only on many cores. | +1% |
| A short backlog *lingers* | It crosses with its side's report or verdict. Each side then stores facts and numbers in one commit, and the follower never writes the leader's log lines. | +12% |
| A joined account leaves memory | The other side's queue asks its seat, and doesn't load it again. Most idle accounts give up their room meanwhile, as each collection marked them all. | +5%, and 96 MiB |

Those are single runs of a kept backlog of 40,000 mailboxes with mail of 2 KiB, in memory, with no live load. Three pairs ran at the same moment on five cores, as the machine's speed varied by half from one minute to the next. A difference under 3% is noise.

The window is 1,024 accounts, or 192 for each worker, and one more for each 10 µs of the round trip. Frames still go through the link's one window. A batch is as large as what has arrived, so on a narrow link it shrinks by itself.

**A client takes its account out.** The step that a client waits for starts the sync, sends what is queued, and serves the peer's messages that wait for a worker. That last part is new:
before, a client could wait behind the whole window for a verdict that had already arrived.

| for an account, both sides | 50b7ed17 | with the first form of lingering |
| --- | --- | --- |
| steps; loads | 7.1; 2.8 | 6.1; 2.2 |
| steps that write; syncs in series | 5.7; 3 | 3.3; 2 |
| lookups | 41 | 28 |
| keys written | 60 | 42 |

The first column is the review's, and has the body index's own lookups and keys, which the second lacks: about 6 of each.

## On 32 cores
`split --mailboxes 50000 --messages 112500 --mean 2048`, on disk and under live load, with both sides on a reserved machine. Builds ran in turn. The first round of the last four rows was noisy.
None of these builds had idle accounts give up their room yet.

| | until current, s | CPU, s | ack p99, ms | MiB |
| --- | --- | --- | --- | --- |
| 50b7ed17 | 3.98; 4.12; 4.19 | 76; 80; 82 | 45; 49; 43 | 534; 523; 523 |
| batches | 2.82; 2.59; 2.63 | 54; 52; 52 | 46; 48; 50 | 577; 593; 567 |
| batches again | 3.09; 2.52; 2.70 | 57; 50; 53 | 117; 48; 45 | 585; 571; 564 |
| with a commit for each step | 3.03; 3.00; 3.00 | 55; 54; 55 | 43; 46; 38 | 541; 556; 556 |
| with one table of seats, and not 64 | 3.53; 3.25; 3.30 | 62; 58; 59 | 52; 37; 43 | |
| with 10 workers and 2,048 accounts at once, and not 6 and 1,024 | 2.53; 2.20; 2.23 | 57; 54; 53 | 80; 69; 54 | 619; 623; 606 |

So by itself this is 0.65 of the time and 0.66 of the CPU, where 0.55 and 0.6 are wanted of all the changes together. [The 64 tables](waiting-clients.md) now pay, and stay.
We took 8 workers, between the two that were measured.

Memory grew at this size. Its peak is in the first second, when the bodies' buffers fill: with 30,000 mailboxes the live heap was then 202 MB against 190, and afterwards 95 against 130.

## Other shapes and links
Single runs in turn, on five busy cores, with mail of 2 KiB. Each cell is 50b7ed17, and then batches. Runs this short are mostly a start and bodies.

| | until current, s | safe, s | CPU, s | ack p99, ms | open p99, ms |
| --- | --- | --- | --- | --- | --- |
| `split`, 40,000 mailboxes | 9.9; 6.7 | 9.9; 6.7 | 43.6; 29.6 | 276; 182 | 412; 283 |
| 10,000 at 80 ms and 1 Gbit/s | 3.5; 2.8 | 4.2; 4.3 | 15.4; 15.4 | 255; 349 | 1,049; 794 |
| 2,000 at 40 ms and 4 Mbit/s | 3.7; 3.0 | 9.6; 9.1 | 7.3; 7.5 | 115; 166 | 270; 268 |
| `wide`, 20,000 mailboxes | 3.6; 3.1 | 3.6; 3.1 | 15.7; 13.2 | 115; 189 | 240; 286 |
| `deep`, 250 | 2.0; 2.0 | 2.0; 2.3 | 8.7; 9.3 | 187; 216 | 843; 570 |
| `rebuild`, 10,000 | 3.4; 3.6 | 3.4; 3.6 | 14.4; 14.9 | 150; 185 | 226; 230 |

The last three pairs ran some minutes apart, and before batches took long steps or a rebuild's.

A kept `day-split` of 3,000 accounts took 0.80 to 0.84 of the CPU, beside the build before batches.

## What failed
- **Holding the changes back in the core** ([the patch](joining-in-batches.patch)) was the first form of lingering. It sent two messages fewer, and took 2% less CPU. But the changes then left with the verdict, behind the leader's sync,
  and a healthy side's client waited 1.7 s for a slow disk. And two backlogs of a few huge changes crossed one after the other: 67 s where 60 are allowed. Two stories caught those.
  A frame that lingers in the driver has been made already, so its size is known, and it can leave without a step.
- **Looking at the clock between steps** did not bound a commit's delay. One slow step kept up to 15 finished accounts locked, and their deliveries waited.
- **Batching a rebuild on a narrow link.** At 16 KiB/s a client waited 8 s, the whole rebuild, where it had waited 0.2 to 3. Its account had joined, but each burst of long answers held up the heartbeats, so the side had no lease.
  While the link carries under 2 MiB/s, a rebuild's accounts now go singly. And a join's short answers go with the backlog, and not ahead of a client's. Such a client waits 0.2 to 2.2 s.
  After a partition on that link it waits 2.5 to 2.9 s at first, against 2.2, and the pair has caught up in 2.6 to 3.0 s, against 3.0 to 3.4. At 256 KiB/s neither differs.
- **Caching the entries that a join reads**, as it reads many twice. With two other changes that saved 4% in `split` and nothing in `day-split`, and each way of replacing entries would have to know of it.
- **A pool of coders** is not pure. A ledger keeps its own.
- **`GOGC=250`** saved 7% for 110 MiB, and **huge pages** for Pebble's memory 7%, in one run each. The first costs too much, and the second is [the host's choice](delivery-cpu.md).
- **A count of repeats in the head** was not built. Two of the three lookups for each message were made before their result was known to be needed. The third is 0.4% of the CPU, and the scan above spares it in a long backlog.
- **A report sent with the bid**, on a guess at who will lead, was not built. It would save one light step for half of the accounts, and a wrong guess wastes a narrow link.

The review's other trials, by the change in CPU for `split` at 100,000 mailboxes:

| | | |
| --- | --- | --- |
| Sharded workers: a fixed one for neighbouring accounts, with single steps | −2% | The cost is in the hand-overs, and not in who does them. |
| Packed records: head, folders, log and lacking list in one | −6%; +1 and −5% in `deep` | Beside batches and a lazy write-back it added 1%. |
| A whole small account in one record | a further −21% | It only flatters a benchmark whose mailboxes hold three messages. So would reading one in a single scan. |
| Sorted ingestion of a backlog | | 19.5 µs a message in a commit for each account, 23.8 in large sorted batches, and 17.7 ingested as tables. |

## What is left
An account takes 590 to 740 µs on five cores, twice its floor. In a profile with live load, Pebble's flushes and compactions are 15%, its lookups and scans 14%, its commits 7%,
allocating and collecting 20%, and the bodies' index 7%. Those follow the number of keys, so the next gain is in how accounts are stored, and not in how they are driven.
`deep` and the working day have few accounts for their changes, and so gain least.
