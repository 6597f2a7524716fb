# Why the first design gave way to the second

## The problem, and how we knew
The merge of the first design (8838bd6) was sound. What surrounded it was not. A side with a late peer had two choices: go on waiting, or end the link and
serve alone. Ending the link hit every account, and risked renumbering, so each time-out was dangerous, and the code tried to tell *why* the peer was late:
a backlog, a flood, a slow disk, a restart. The journal shows how that went. The read barrier needed patience, patience needed the loose link, the loose link needed
flood detection, and each fix exposed the next. The simulator ran none of that policy, so only real servers could find its faults, one at a time.

Then others ran it. Beside a disk of 40 operations a second it renumbered 1,302 messages and showed 165 stale mailboxes. Behind a backlog it refused 1,964 opens of 3,230.
One 50 MiB message ended the link. [Both designs are compared here](checks/two-designs-measured.md), case by case.

There were two causes. To go on without the peer meant that both sides issued UIDs. And a mailbox could not be shown until its bodies had crossed.

## What we built
[ARCHITECTURE.md](../ARCHITECTURE.md) has the whole. One side leads an account. The leader may answer ahead of a late peer, after a notice that costs no disk, and since nobody
else is numbering that renumbers nothing. Facts cross first, and a body is read through the link until it has come. Only silence, a goodbye or a hung disk ends a link.
It was built in bf5253c.

These were weighed when it was designed, in models and not in this code, so their figures are not ours.

| instead | what went wrong |
| --- | --- |
| Send every command of the follower's to the leader. | It is correct, and nearly won. It costs each command a round trip, and when the leader dies the follower's own clients see UIDNEXT fall. |
| Give each account its own lease. | When one runs out, both sides still number that account. |
| Show the last agreed state while waiting. | A client that roams forgets a UID that the other side has shown it. So it does if a promotion keeps the leader's UIDs. |
| Let etcd choose who numbers in a partition. | The loser would have to refuse IMAP, and a lone pair has no etcd. |
| Refuse a FETCH whose body is away, and keep the UID. | mbsync never asks again. |
| Hand the lead over more freely. | It went to and fro: 3,000 times in two minutes beside one slow disk. |
| Let a notice name a verdict. | After a hand-over that verdict may never come. |
| Skip the election for a clean account. | The peer may still be alone, and numbering. |

## What we decided while building it
- **The policy is one pure package.** `protocol.Side` has the lease and a seat for each account, and `protocol.Call` a client's way to its answer. Neither waits or reads a clock.
  The simulator calls the very same code, which is how it found most of what follows.
- **Three connections, and sending twice.** An account's backlog may be queued behind megabytes when a client comes for it. A short queue would have starved a long link.
  So its messages are sent again on a faster connection, and the receiver orders them by number.
- **A UID is withdrawn when a FETCH misses its body**, and not when the link ends. Most are never asked for. A command that names such a UID passes it over, as a COPY must,
  or the EXPUNGE that follows would delete mail that was never copied. At first that held on the other side too, which had the body all along. There a UID EXPUNGE that met the join said OK and
  deleted nothing (chaos, seed 17201, once). That side now takes it for a promotion. We thought of letting every old UID follow, and refusing such a COPY; but then one unreadable message would stop a COPY of its whole folder.
- **Only the peer's delay counts against the peer.** At first a leader on a slow disk went ahead because of its own syncs. Its mark was then always live, and the healthy side could never take over.
- **Hung means that nothing finishes.** We first took a write of a lease's length for a hung disk. At 20 operations a second a sound disk needed 5 s for 4 MiB of bodies and 2.4 s for one sync,
  so the link ended twice in 30 s and 523 messages were renumbered. Now any finished write is a sign of life, and the same run ends no link.
- **One rule for silence.** Each connection had its own time-out of one lease. That is now four, and only catches one dead connection among live ones.
- **Windows go by the shortest round trip.** The smoothed one grows with our own queue, which then grew the window.

## What the simulator found
Each showed in only a few seeds of the tens or hundreds of thousands that we played, and several need a verdict in parts together with a change of leader.

| fault | cause |
| --- | --- |
| Mail had no UID, for good. | A withdrawal and the new number were in different verdicts, and only the old leader's log knew of it. Or a folder was merged while one of its messages was between two numbers. |
| Mail was listed in two folders. | The new leader never looked in the folder where the old one had numbered it. |
| A change hid below a modseq that a client had. | A report repeated a verdict that we had since overtaken, or a second join set an entry back. |
| An acknowledged body was lost. | An old disk forgot new mail once the peer had its fact, and then freed the body. |
| A repeat of a delivery was swallowed. | Only one side had pinned its tombstone. |
| The healthy side waited for the slow one. | A mark that a rebuild had raised was never absorbed. Or durable changes, kept back by a full window, waited for a later write. |
| A sound link ended in its first second. | It had only a young link's lease left when the side stopped being alone. |

## What it cost
Both builds took turns on a fresh machine of 32 cores, three times each, and every run checked every mailbox. The cells have each run, in order.

    twinlab bench steady --connections 64 --duration 6s
    twinlab bench catchup --shape split --mailboxes 70000
    twinlab bench catchup --shape deep --mailboxes 500

| | 8838bd6 | 234d2cf |
| --- | --- | --- |
| steady: replicated a second | 8,242; 9,017; 8,531 | 8,063; 7,698; 7,396 |
| the same, if the second copy of unconfirmed changes isn't synced | | 8,622; 8,418; 7,696 |
| split: safe, s | 9.78; 6.01; 7.30 | 6.19; 5.94; 6.21 |
| current, s | the same | 4.72; 4.62; 4.94 |
| live ack p99, ms | 76; 39; 45 | 93; 130; 124 |
| open p99, ms | 82; 67; 62 | 72; 62; 70 |
| CPU for 1,000 messages, s | 0.58; 0.49; 0.58 | 0.80; 0.78; 0.81 |
| memory, MiB | 828; 817; 812 | 942; 958; 956 |
| deep: safe, s | 2.11; 1.99; 2.28 | 2.07; 1.81; 2.08 |
| current, s | the same | 0.64; 0.82; 0.88 |
| live ack p99, ms | 25; 27; 27 | 55; 59; 73 |
| open p99 (the slowest of about 100), ms | 131; 107; 112 | 164; 350; 439 |

**Steady load is 10% slower**, and about half of that is the sync that [damaged metadata](damaged-metadata.md) needs. **A catch-up takes as long as before**, within the spread, is current sooner,
and costs 40% more CPU and more than twice the ack p99. No full-size run has been made.

It was worse at first. With 100,000 mailboxes e62725b took 10.6 to 11.3 s against 7.5 to 8.8, with an ack p99 of 189 to 251 ms. The profile showed a thousand goroutines queueing for the store's lock,
under which the syncer also sent every message. e61ab34 took the sending out of the lock, gave the steps to a few workers, and cut an account's messages from 4.5 to 3.7 each way.

Single runs at 70,000 mailboxes chose the window and the workers. The first two met a busy host, so they say little.

| accounts joining; workers; GOGC | safe; current, s | ack p99, ms | MiB |
| --- | --- | --- | --- |
| 384; 10; 100 | 9.5; 7.1 | 97 | 983 |
| 384; 10; 400 | 10.1; 6.9 | 195 | 2,141 |
| 768; 6; 400 | 7.3; 5.6 | 39 | 2,122 |
| 1,536; 10; 400 | 6.8; 5.2 | 50 | 1,979 |
| 1,536; 16; 400 | 6.4; 4.9 | 47 | 2,021 |
| 768; 10; 400, on 16 cores | 6.4; 4.7 | 40 | 1,811 |

We took 1,024 and half the cores, and left the collector alone for the memory's sake. The acks above suggest that it, or the number of workers, is why ours are slow; that is not shown.

**What is left is a tail of a fifth of the time.** Most accounts get their facts before their bodies, so once the bodies are in, each is loaded and written again on both sides only to cross them off.

## Wrong guesses
- **That a rebuild need not look at entries that have their numbers.** Skipping them (089f9ec) took the owner's wait at a million messages from 20 s to 7.5. But going through them had been mending
  entries that a damaged peer had left stale. ce8546a compares them, and the wait is 8 to 11 s. (Single runs, on four cores.)
- **That any link which gets through both queues has earned a whole lease.** The test of a flapping link failed at once. Only a side that was alone, or just back, now gets that.
- **That parts bound the work.** They bound a frame. A verdict is still made in one step and stored in one, and so is a rebuild's retelling.
  That is the cause of two [known failures](../docs/known-issues.md), and the next thing to change: a follower must be able to store a verdict part by part.
