# Fewer syncs in a row

*[Slips](slips.md) have replaced proposals. [This patch](proposals.patch) puts them back.*

With syncs of 10 ms, on 64 connections, an ack took 55 ms and a STORE 63 or 104. Under load each sync in the row costs one and a half to two, as it first waits for the one that is running.

## What lay in a row
Read from the code at 294e0dbc, and counted by `TestSyncsInSeries`. An arrow is half a round trip.

| | before | now, on a slow disk |
| --- | --- | --- |
| a delivery on the leader | body, Pebble → the peer's Pebble → | body and Pebble → the peer's → |
| a delivery on the follower | the same | → both sides' body and Pebble at once → |
| a STORE on the leader | Pebble, outbox → the peer's Pebble → | Pebble → the peer's Pebble, for the verdict → |
| a STORE on the follower | Pebble, outbox → the peer's Pebble → Pebble, for the verdict | → both sides' Pebble → Pebble, for the verdict |
| a delivery alone | body, Pebble, outbox | body and Pebble, outbox |
| a STORE alone | Pebble, outbox, Pebble for the view | Pebble, outbox |

The outbox cost more than its place shows. Its frame is part of the store's one sync, so while any session stores, every sync of that side takes twice as long, the peer's part of a row included.

## What each change gained
`twinlab bench flags` and `steady --connections 64 --mailboxes 2000`, for 3 or 4 s on four cores and tmpfs, with [syncs slowed by strace](steady-load.md). The figures are p50, in ms.
Proposals are in their first form here, which both roles made. [That had a price](#the-first-form-had-a-price), and less of the gain is left.

| | ack | STORE at home | away | alone |
| --- | --- | --- | --- | --- |
| before | 55; 58; 63 | 63 | 104 | 74 |
| a command's copy for the outbox is put off while the peer keeps up, as a delivery's was | | 31 | 52 | |
| a lone side numbers a change in the look that follows it | | | | 42 |
| proposals | 44; 43; 42 | 31; 32 | 31; 32 | |
| a body that shares its record's sync, without proposals | 37; 37 | | | |
| both | 25; 27 | 32 | 32 | |

At 30 deliveries a second, both took an ack from 35 ms to 13.6. The time from an ack until the other side shows the message rose from 1 ms to 11-15 under load: the UID comes no sooner for the earlier ack.

## The rule
A follower's delivery or change of flags leaves at once, and is answered when both disks have it. proposals.go has the rule.
The trap is a crash between the two: the peer then has a line that our log has forgotten.

| option | | |
| --- | --- | --- |
| The peer logs a proposal as its own delivery, as the review of 50b7ed17 suggested. | Every existing rule would apply. But each line would cross back, and a leader's delivery would need a second verdict: six messages and six steps, for two and three today. | not built |
| The peer logs it as its own only if the link ends first. | That line has a new position. A backup that is restored would log it again, and bring back mail that was deleted long ago. It would also come behind lines that rest on it. | not built |
| The peer lists it in the account's head, and returns it on the next link, first, and under its first position. | A position names a start of the server, so none is used twice. A side that has kept the line passes it over. No more messages. | kept |
| Send each proposal again after its sync, so that the peer may drop one whose body hasn't come. | One frame of eight bytes for each sync does the same. | not built |

Two things were not obvious. An MTA's retry on the peer finds the message there, changes nothing, and would be acknowledged with one copy: so it adopts the proposal.
And a side that gets its own delivery back lacks the body, so the peer must count that message as its own, or a lost disk could have withdrawn its UID unseen.

## Only on a slow disk
CPU seconds for 1,000 deliveries, flat out on four cores, in turn:

| who proposes | tmpfs | a shared disk |
| --- | --- | --- |
| nobody | 0.78; 0.71 | 0.83; 0.93 |
| followers | 0.83; 0.76 | 0.96; 0.80 |
| both | 0.85; 0.88 | 0.99; 0.91 |

The processors were the limit, so the rate fell with it. A side therefore proposes only once every sync for 100 ms has taken 2 ms or more. Those two figures were chosen, and not tuned.
With that, the shared disk took 0.92, 0.72 and 0.77, against 1.00, 0.84 and 0.84 without the code. Whether a quick disk with idle cores would gain from proposals was not measured.

## How the first form was checked
[The attack](checks/attack-proposals.md) has the checks of the present one.
- **The simulator** has a storm in which disks hang and crash behind their proposals. 30,000 fresh seeds, from 1,100,000,001, made 252,162 proposals and forgot 4,268.
  Six failed, all in the rehearsal that compares a rebuild through the log with one from a snapshot. In four the log leaves one more message in the bin (…05455, …12755, …13670, …25606). In two the snapshot keeps more vanished UIDs (…05427, …25633).
  294e0dbc fails that rehearsal too, with …05427, …13670 and …25633. In the five that we traced, no proposal was listed by then. Their causes have not been found.
- **Ten wrong forms** are rows of `mutation_test.go`. Nine fail within 2,000 seeds. None of those seeds needs the adoption of a message that has lost its body, so that has a test of its own.
- **The model of the numbering** got unsynced facts and crashes. It holds in four explorations with proposals, of 1.8 to 8.4 million states. It fails if a verdict goes early, if a proposal is not returned,
  if one is taken without its body, or if it is answered before its own sync. It has whole states, so it says nothing of the list or of positions. The model of moves was not extended, as no move or deletion is proposed.
- **Real processes,** with proposals forced on: a minute of `twinlab chaos`, with 14 faults, broke no promise.
- **All stories** were run once with proposals forced on. Besides the count of syncs, two failed, through P71.

## The first form had a price
We guessed that an earlier answer could harm nobody, as both disks had the mail. But the answer had meant more than that:
that both sides knew the UID ([P70](bugs/P70-an-early-answer-costs-mail-its-uid.md)), and that the peer had heard of our sync ([P71](bugs/P71-a-rollback-by-one-proposal-goes-unnoticed.md)).
So only a follower that has joined proposes, and its answer waits for the peer's echo. Measured as above, for 5 s and 3 s, on a busy machine:

| | ack | deliveries a second | STORE at home | away |
| --- | --- | --- | --- | --- |
| no proposals | 37; 38; 41; 39 | 1,761; 1,706; 1,565; 1,625 | 32 | 53 |
| the first form | 28; 28 | 2,216; 2,179 | 32 | 32 |
| only followers; the leader keeps its reply until it has heard of the sync ([patch](proposals-held-reply.patch)) | 37; 34 | 1,793; 1,903 | 32 | 42 |
| only followers; the answer waits for an echo (kept) | 38; 41; 38; 39 | 1,747; 1,611; 1,725; 1,703 | 34; 36 | 34; 37 |

Only the last two runs of the first and last rows were made in turn. So were these, without proposals and with them:

| | without | with |
| --- | --- | --- |
| 200 mailboxes, so that nearly all have joined: ack; deliveries a second | 40, 41; 1,541, 1,528 | 37, 37; 1,705, 1,702 |
| a round trip of 40 ms: a STORE away | 100 | 78 |
| that, and 4 Mbit/s: ack; replicated a second | 144, 135, 130; 335, 284, 267 | 108, 117, 116; 305, 319, 330 |

A reply that is kept back needs no new signal. But it comes just after the follower's next sync has begun, so the verdict waits for two.
The echo takes a sync and then a round trip, while the reply takes a round trip and a sync. So it adds nothing if the disks are alike.

**What remains:** the peer has heard of our sync by the answer, but may not have synced that. If it loses power just then, and our machine also goes back
by exactly that sync, nobody notices. The peer returns the change, so nothing is lost. Only the second sync would close that.

## What is left
- **A delivery** on the leader, and an account's first on a link, are at two syncs. They can't go lower while both disks must hold the verdict in turn.
  Those are more than half of the benchmark's, so its median has not moved. The roofline, one sync in a closed loop, is 21 ms.
- **A STORE** can't go below two while it answers with a modseq, since both disks must hold the verdict in turn. Sessions without CONDSTORE could be answered from the facts, but their next command would wait instead.
  Its 31 ms would be 21 if a sync could begin while another runs.
- **A delivery's steps and messages** are no fewer. The lead could follow an account's mail, which saves a step and a message for half of all deliveries. But each hand-over moves the UIDs to another block. Not tried.
