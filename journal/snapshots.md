# Rebuilding an account from a snapshot

## The problem
A rebuild was no protocol of its own: the sound side logged every message again, and an ordinary join followed. That is a lookup and a log line for each message
on one side, and several lookups on the other. The review of 50b7ed17 measured 211 µs a message at 1 million and 337 at 10 million, with 46 GB written for a store of 6.5.
A delivery started a resupply outside the catch-up's window, so with live mail 184 of 200 accounts were in one at once.

## The floor
A message and its entry are 185 bytes on the link. They must be scanned (0.8 µs), decoded and encoded again (1.4), and written into tables with two more keys (about 1).
That is some 3 µs. Its body and its line in the body index are [another subject](body-transfer.md).

## The design
The stale side hands over its log, and asks. The sound side does all of a resupply's duties, numbers its mail, and sends its records as they are at that moment.
The stale side gathers them in memory, and installs them in one step, together with a verdict that has no entries.

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| Where do the parts wait? | In memory. | In the account's keys, with the head last. | The account takes mail meanwhile. A retry would meet a record that a crash then removes, and a part could overwrite a delivery. Now nothing is ever half filled. |
| When does an old disk give up its records? | In that same step. | Before, by doubting each. | A record that the snapshot has in the same state is overwritten, and keeps its reference. Only the rest are doubted. |
| When is the debt paid? | At the acknowledgement, or at a later bid that names the snapshot. | When the snapshot is taken. | A side that is resumed in between would pass for one that has everything. |
| Who rewrites a side's fields? | The receiver. | The sender. | The sender has clients. An extract carries the age and the pins that it takes to read it, so a move to another pair can use it too. |
| Posts, handoffs, repeats, lost mail | Through the ordinary merge. | Their own bulk code. | They are few, and their lists then have one writer. |
| Pinning | A count in the head, and in each record the count at which it was written. | An age. | Ages are whole seconds, and a pin on only one side swallows a repeat. |
| The bound on work | Room, in messages, for each of three degrees of haste. | The catch-up's window. | A delivery gets round the window. With only two degrees, deliveries would queue ahead of a client. |

**The cost** is memory: about 300 bytes a message while it crosses, and several times that as it is installed: with one account of a million and three of 450,000, the new side peaked at 3.4 GiB. So an account of over 1,048,576 messages goes through the log.
So does one whose records don't add up, and one whose snapshot has broken off twice: the log goes on where it stopped, and a snapshot starts again.

**The store** sorts a commit of over 4 MiB into tables, heads and all, and Pebble takes them at once. We had meant to commit the heads afterwards, but then a crash
leaves records and references that nobody owns. Small accounts wait for each other, unlocked, until they fill such a commit. A catch-up's ordinary batch is too small for that. [Shelves](shelves.md) have since replaced this.

## Each change's gain
`twinlab bench old --stores old --rows rebuild --uneven --large 100000 --messages 1000000 --deep 20`, on tmpfs. Both sides and the lab shared six cores of a machine
whose load rose from about 20 to 70 during these runs, which about doubles CPU seconds. **So only the bytes compare well.** Each row is one run.

| | written, over its size | current; safe, s | CPU s | load |
| --- | --- | --- | --- | --- |
| 50b7ed17 | 8.6 | –; 21.3 | 116 | about 25 |
| snapshots, with a lacking list | 7.9 | –; 24.2 | 125 | 25 |
| with no such list (a trial that ignored bodies' debts) | 5.1 and 5.3 | –; 11.9 and 14.8 | 61 and 75 | not noted |
| and tables, many accounts to each | 4.2 | 6.4; 17.5 | 73 | 50 |
| with the real watermark, and the new stream of bodies | 3.4 | 8.5; 16.2 | 80 | 70 |
| and compactions wait for 16 flushes | 3.4 | 7.2; 16.9 | 83 | 50 |
| for 48 | 2.4 | 5.5; 14.0 | 68 | 65 |

The last row leaves some compaction for after the clock has stopped. In it, opening an account of 10,000 on the new side had a p99 of 0.7 s, against 3.1.
The sound side's p99 was 148 ms for an ack and 180 for an open, against 362 and 534, with all six cores busy.

In its profile the records' own work is 5 s (scan 0.8, intake 1.7, install 1.3, sort 0.5, tables 0.8), so under twice the floor. The rest is bodies,
compactions, and the live load, which costs over a core for as long as the rebuild lasts.

| | 50b7ed17, or through the log | now |
| --- | --- | --- |
| `catchup --shape rebuild`, 20,000 mailboxes: safe, s; CPU s (with batches and the watermark) | 10.6; 54 | 4.6; 23 |
| 32,000 copies of one message at 64 KiB/s; at 10 Mbit/s and 80 ms, s | 14.4; 3.5 | 10.6; 1.0 |
| 98,000 such copies onto an empty disk; onto a backup, CPU s | | 0.93 and 0.90; 0.81 and 0.92 |

On 32 quiet cores, three runs of each in turn, before convoys shared their work:

| | safe, s | CPU s | written | sound side's p99: ack; open, ms | new side's | opening 10,000, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 50b7ed17 | 11.5 to 12.4 | 184 to 194 | 6.3 to 6.6 | 83 to 100; 129 to 189 | 46 to 59; 113 to 129 | 1,278 to 1,341 |
| snapshots | 6.3 to 6.5 | 54 to 56 | 2.4 to 2.5 | 32 to 45; 78 to 108 | **337 to 437; 565 to 645** | 144 to 189 |

So time and CPU miss the target of a fifth at this size. On six cores the records are done after two fifths of the time, and the rest is the bodies' stream.

**The new side's other clients wait longer than they did**, as a convoy's accounts are locked until its tables are taken. Several convoys ran at once, each on one core.
Then all workers shared one at a time, until [they became short](keeping-the-stream-full.md#then-the-convoys). On six busy cores, in one run of each, that took the new side's p99 from 806 to 305 ms for an ack, and from 1,191 to 547 for an open.

**Not measured:** 10 million messages, and a real disk.

## What we guessed wrong
- **Snapshots alone gained nothing.** Listing each body as lacking, and crossing it off, cost as much as the log had.
- **The first convoys had 33 accounts.** The catch-up's window counted each message as a change, so the rebuild went at one small convoy for each lull.
- **A narrow link got six times slower.** Frames were packed, or not, as they were queued, and a window of extracts used up the allowance at once. They are now packed as they leave.
- **Looking for doubles read every recent delivery**, and held a large account for 2 s. Now it works out which could have one.
- **Pebble compares file systems with `==`** when it takes a table, and one of our wrappers held a function. The stories missed that, as their disks in memory seemed too full for tables.

## How it is checked
Whenever a rebuild begins in the simulator, copies of each account are rebuilt both ways, and must end in the same records on both sides. That found four differences:
a drop's `DroppedFor` crossed, promotions outlived their era, default names differed if the sides' first UIDVALIDITYs did, and a double that the lost disk was to drop stayed.
The simulator's clients found a fifth: a folder with no entries lost its count of vanished UIDs.
Another 30,000 seeds found [mail that was binned twice](bugs/S71-binned-twice-in-a-rebuild.md), and [vanished UIDs that were pruned late](bugs/S72-a-snapshots-vanished-uids.md).

Two differences are meant. The index of UIDLs is dropped, and made when it is next needed. And a message that has by chance the UID which it once gave up in another folder
keeps it, where the log renumbers it; the rehearsal passes over such an account.
