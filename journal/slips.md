# Slips: an answer that waits for no round

A delivery waited for our sync, then for the peer to merge the fact, and then for the peer's sync. On syncs of 10 ms that took 38 ms, as each first waits for the one that is running.
In a catch-up it also waited for the account's join, behind the catch-up's own steps. An account with a long backlog didn't wait, and so was on one disk only.

## The design
The step that files a delivery also makes a **slip**: the lines that it has just logged, as they will travel. The slip leaves at once, behind the pushed body.
The peer writes it under one key, in the frame that has the body, and sends a **receipt**. It runs no step. The round follows as before, and the step that has both those lines and the body drops the slip.

    us:    body, slip ->            our sync -> position ->
    peer:             its sync -> receipt                notice, echo ->      250 once we have both

1. **The 250 needs our ticket, the receipt and the echo.** Whichever is first will do: those, or the peer's merge as before. So no new wait can be longer than the old one's limit.
2. **A slip becomes a notice when the peer hears of our sync,** and before it echoes that. So its readers wait for acknowledged mail, and never for our disk. One position and one echo serve a whole sync.
3. **A slip that outlives its link is filed,** in the account's next step and before anything else: it is merged, and logged as the peer's own. That is an MTA's retry on the other side, with the very same fact. The peer steps those accounts at once, and is not through a later link's queue before that.
4. One whose sync the peer had not heard of was never answered, and is dropped. After a restart the peer can't tell, and files all that have their bodies.
5. **The filed line names the line that it stands for.** Whoever has heard that line, and has no record of the message, passes it over. So a backup or a snapshot with a slip revives nothing.
6. **No slip overtakes a folder, a script or a right** that the peer lacks, unless the peer is being rebuilt and so shows nothing.

| | |
| --- | --- |
| Sieve | The slip has what was filed: each copy with its folder and flags, and the memos. No script runs on the peer. A filing that makes a folder or a post gets no slip. |
| quotas | Filing merges a fact, and asks none. |
| a deletion or a move before the slip is filed | It meets a retry on the other side, and wins. A creation that the log leaves out for its deletion doesn't drop the slip: the deletion does. |
| a retry | It changes nothing, so it has no slip, and waits as before. |
| we lose power | After our sync we have the line, and the peer files the same fact. Before it, nobody was answered. |
| the peer loses power | It loads its slips, and pins their bodies, before anything is collected or served. |
| our disk is lost, or old | The peer has filed the slip before it rebuilds us. So an answer by receipt needs no outbox and no stand-in, even behind a backlog. |
| the peer's is | We have the line, unconfirmed, as before. |
| the peer's disk turns up late | Rule 5. A disk that knows it is old also drops slips from before the retry window, for a line that its sender had forgotten in a crash. |
| "safe", retirement, `may_wipe` | They go by the log, in which the line is unconfirmed until it is merged. A receipt moves neither `Stored` nor `Safe`. A machine files its slips before each visit. |
| erasure, moves between pairs | Each is a step on both sides, behind the line, so the slip has gone. |
| solo, use, the aftermath | They go by notices. |
| a body that was not pushed | The peer pulls it for the slip, if it is of 2 MiB or less, the link is not crowded, and the delivery would have waited for the peer anyway. |
| 1.2.0; a silent peer; a copy-only link | No slip. A lagging peer [has had them since](a-second-copy-in-memory.md). |
| a body that the link has no room to push | A slip that pulls it, if the answer would wait for the peer anyway. Behind a backlog that fills the window, as on a link that is new or narrow, there is none, and the mail is lodged as before. |
| backups | A backup, or a point of the off-site copy, first waits up to a lease for the slips' lines ([SLP1](bugs/SLP1-a-copy-lacked-mail-that-was-only-a-slip.md)). A backup has the slips that are left, and a start or `restore account` files them. |
| bounds | The peer refuses slips beyond 1,024 for an account, or 16,384 in all, and says so at once. |

### The options
| | | |
| --- | --- | --- |
| The slip is the MTA's envelope, and the peer delivers it. | The peer would run its own scripts, perhaps older ones, and could reject mail that had its 250, or send a redirect again. | not built |
| Proposals in both roles. | They are ordinary messages, so they wait for the join and for the account's backlog. | [built once](proposals.md#the-first-form-had-a-price) |
| The peer merges a slip as ours, and hands it back. | That was the list of proposals, with its adoptions. A filed slip needs only the rules of a retry, and rule 5. | not built |
| A slip is a notice at once. | It needs no position frame, but the peer's readers would wait for our disk. The echo needs that frame anyway ([P71](bugs/P71-a-rollback-by-one-proposal-goes-unnoticed.md)). | not built |
| One key for all the slips of a sync. | Fewer writes, but a slip behind a backlog would keep those of erased accounts on disk. | not built |

## What it gains by itself
Both sides and the lab had four cores of a busy machine, and the runs were in turn. *Before* is 36198715. Some runs with slips have a few later commits too, none of which is about a delivery's wait.

| `twinlab bench` | | before | with slips |
| --- | --- | --- | --- |
| `steady --connections 64 --slow-syncs 10ms --mailboxes 500 --mean 4096` | ack p50, ms | 39.8; 34.3; 36.8 | **23.8; 23.4; 23.7** |
| | a second | 1,681; 1,774; 1,735 | 2,358; 2,485; 2,443 |
| | CPU ms a message | 0.88; 0.90; 0.96 | 0.79; 0.80; 0.85 |
| | from the ack until the peer shows it, p50, ms | 10; 9; 10 | **28; 27; 27** |
| the same with 2,000 mailboxes and 32 KiB, which nearly fills the cores | ack p50, ms | 39.3; 37.4 | 32.4; 29.5 |
| `steady --connections 4`, on the shared disk | a second | 1,374; 1,240; 1,376 | 1,160; 1,342; 1,538 |
| `catchup --shape rebuild --round-trip 20ms`, 4,000 accounts, one run | ack p50; p99 | 34; 145 | 31; 110 |
| `catchup --shape split`, 4,000 accounts, one run | ack p50; p99 | 57; 165 | 46; 122 |
| `flags --slow-syncs 10ms`, one run | a STORE's p50 at home; away | 40; 42 | 40; **55** |
| `flags --sessions 8` | a STORE's p50 | 2.9; 2.7; 2.8 | 2.8; 2.7; 2.8 |

On the quick disk four connections show no gain beyond the noise. The last row is of b3680e5a. A later build, b4a4eb57, took 3.1 and 3.2 against 2.7 and 2.9, which we have not traced. Nothing here was run on 32 cores.

## UIDs after a fault
An answer may now come before the UID is agreed, which reverses [P70](bugs/P70-an-early-answer-costs-mail-its-uid.md). No client is shown a UID any sooner. The mail that is in flight at a fault is the same as before, but it has had its 250, and the peer files it where the MTA used to retry it.

`twinlab chaos --duration 70s --faults kill,silence,reset,one-way,kill-both --no-undelete`, with seeds 11 to 13, and all six runs at once. None broke a promise.

| | faults | renumbered | for each fault |
| --- | --- | --- | --- |
| before | 15; 19; 16 | 457; 651; 637 | 34.9 |
| with slips | 15; 17; 16 | 461; 615; 609 | 35.1 |

Most of those are of mail that came while the sides were apart, so this would not show a few more for each fault.

**One case is worse.** Mail behind a backlog used to be missing on the peer after a break. Now both sides have it, so if clients look on both, each shows it under a UID of its own, and the promotion gives it a third.
That is one new UID on each side, as promised, and the same as for any mail that had crossed. Seed 5500000339 showed it, and the judge now allows a filed slip that one UID more.

**Why P70's test failed by chance.** An answer counts the peer's message as it is read, and the step that stores its verdict comes a moment later. The story's cut could end the link between the two.
On the last commit without slips, one case failed 14 times in 400, and each time a verdict was dropped for that. It failed 0 times in 400 if the story let that step run first.
That verdict had not been acknowledged, so its UID was not agreed, and no client had seen it. It is no bug.

## Proposals are gone
They made one sync of two for a follower's deliveries and STOREs on a slow disk. Slips do that for all deliveries, so only the STORE is left, and it takes its third sync again. [The patch](proposals.patch) puts them back.
A peer of 1.2.0 still sends them: they now wait until its sync has ended. A list that an upgraded disk has is adopted at the account's first step, under rule 5.

## How it was checked
- **The simulator** has slips in 16 seeds of 17, and a storm that crashes, cuts or empties a side as soon as a delivery is answered. It checks each receipted answer against the peer's durable disk.
  Twelve rules are rows of `mutation_slips_test.go`. Some 6,000 fresh seeds found one fault, which is below.
- **The stories** in `test/stories/durability` cut the peer's power at the answer and then lose our disk, deliver behind a backlog, and restore a backup that has a slip.
- **A pair with one side of 1.2.0,** on slow syncs, passed `bench steady`'s check. That was one run by hand.
- **Not run:** `chaos --faults power-cut`, on a real file system.

## What failed, and what we guessed wrong
- **We took a body that was not pushed for a rare case.** A young link pushes nothing while a backlog waits. In a rebuild at 20 ms that was 17 deliveries of 343, with a median of 128 ms, and so all of the p99. With the pull they took 89.
- **Lines often overtake their body.** The first form then dropped the slip, and a tenth of a catch-up's deliveries waited for two more steps.
- **Rule 6 took any side that owes a resupply for the sound one.** An old disk owes one too, so its slips could overtake its own folders and rights. The simulator's check had skipped every run with a lost disk. Once it didn't, 3 seeds of 2,500 showed it.
- **A slip's notice was lost when the account's sitting ended.** The next bid renews other notices, but a slip crosses on another connection than that signal. It was found by reading, and no seed has shown it.
- **A story with a slow disk and a large COPY stopped the fake clock,** as Pebble syncs a new log under a mutex. That was the story's fault.

## What is left
- **The floor is one sync, 10 ms, and an ack takes two,** as a delivery comes just after a sync has begun. Only syncs that overlap would cure that: see [the ring](the-ring.md#what-failed-and-what-we-guessed-wrong).
- **In a catch-up on four cores the wait is for a core.** In a `split` of 8,000 accounts a sync took 2.5 ms at the median, but a delivery waited 14 for its own side's, and 21 more for the receipt.
- **A delivery's steps are no fewer.** Nobody waits for its round now, unless the account has a session. So rounds could share commits and syncs, as a catch-up's do. That is the way to less CPU, and was not tried.
