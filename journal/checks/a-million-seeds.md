# A million seeds

The release check asks for a million fresh seeds and every mutation. **We played 621,735, and not the million. 360,000 were of the release's rules (97a61bdb), and 12 of those fail.**

## Seeds
Every run is counted. Each fresh one was stopped early, some for a newer build. The last three were counted in whole lots of 10,000.

| commit | from | played | failed |
| --- | --- | ---: | --- |
| 5966238d | 3000000001 | 15,369 | 3000005259 |
| 9412ecbf | 3001000001 | 34,327 | 3001002355, 3001012240, 3001026454, 3001032513 |
| 9412ecbf, with K81's fix | 1, so not fresh | 10,000 | 4013 |
| cb051fab | 3002000001 | 27,745 | 3002021725 |
| cb051fab | 3003000001 | 25,658 | 3003001903, 3003004363 |
| 63cefe7b | 3004000001 | 28,636 | none |
| 63c44807, stopped for K85's fix | 3100000001 | 30,000 | none |
| 6805164b, stopped for K83's and K86's | 3200000001 | 100,000 | 3200027342 |
| 97a61bdb | 3300000001 | 360,000 | [twelve](#the-seeds-that-fail-in-the-release) |

The first ten fail at 03097b4c too. Five were faults of the simulator, four were bugs that are now fixed, and one still fails:

| seeds | what it was | now |
| --- | --- | --- |
| 3000005259 | [K80](../bugs/K80-the-judge-kept-a-move-that-a-spare-drops.md): the judge didn't know what `admit` drops. | passes |
| 3001002355, 3001012240 | [K81](../bugs/K81-a-rescued-copys-tombstone-was-taken-for-a-leak.md): a tombstone that has to be kept. | pass |
| 3001026454 | [K82](../bugs/K82-the-judge-wanted-a-proposal-from-a-backup.md): mail that was acknowledged alone after a backup went with its disk. | passes |
| 3003004363 | [K84](../bugs/K84-the-simulator-collected-a-waiting-proposals-body.md): the simulator's driver looked for a body too early. | passes |
| 4013, 3003001903 | [K83](../bugs/K83-an-admitted-snapshot-revives-mail.md): an admitted snapshot brought back deleted mail. | pass |
| 3002021725 | [K85](../bugs/K85-a-blank-name-was-charged.md): a blank name was charged to the quota. | passes |
| 3200027342 | [K86](../bugs/K86-a-stale-bid-was-ceded-the-lead.md): an account never joined. | passes |
| 3001032513 | The two ways to rebuild give the same 270 messages new UIDs in different orders. Mail is numbered a slice of the log at a time. A resupply makes the log longer, so a slice ended after 2 of them, where the snapshot numbered all at once. Either is right. | **fails** |

The fixes of K80, K81 and K82 each excuse one more case.

## The seeds that fail in the release
The twelfth, 3300341064, came too late to be traced. The judge says "the pair did not converge: a is turned away, though it was neither rolled back nor resumed".

It excuses none of these eleven. All but 3300231679 fail at 03097b4c too. None reused a UID.

| seeds | the judge says | what it is |
| --- | --- | --- |
| 3300136162 | An old disk went unnoticed. | **A real bug that can lose mail**, and is open: [K88](../bugs/K88-an-admitted-machine-trusts-an-old-copy.md). |
| 3300158489 | Acknowledged mail is missing. | **A real loss, within [the first limit](../../docs/limits.md#1-what-only-one-disk-holds).** Side a proposed a delivery, and went down before its sync, having answered nobody. Side b stored the proposal, and was backed up. It acknowledged the retry alone, and its disk then went back to that backup. That is [K82](../bugs/K82-the-judge-wanted-a-proposal-from-a-backup.md), whose excuse needs a peer with no lost disk. Here a's had been swapped for a backup that lacked nothing. |
| 3300009238, 3300114200, 3300128280, 3300150818, 3300231679 | Tombstones were not pruned. | [K87](../bugs/K87-a-resumed-side-keeps-tombstones.md), which no client sees. |
| 3300111363 | A side is turned away, though it was not rolled back. | Side b is a new machine that has yet to be filled, when a is rolled back to a snapshot from before earlier replacements. The snapshot refuses b. With that check taken out, `admit` ends it, and the seed passes. But the judge asks little after two such losses. |
| 3300093411, 3300243400 | The two ways to rebuild differ. | Through the log, the old disk makes a message again that its peer has already. We think that both are rescues of one move. Its UID is the same either way. In the first seed only stamps differ. In the second, only the log keeps a `\Deleted` that was set while apart, on the disk that was lost. |
| 3300221449 | The same. | Only the log leaves a note for open sessions that one message lost its UID for want of its body. Mail, UIDs and flags are the same. We did not find why. |

At this rate a million seeds would have some 35 failures, and more new kinds.

## What a seed costs
Old and new builds shared one core for 120 seeds, twice. They took 10.8 and 11.1 CPU seconds before, and 8.4 and 8.5 after: **a quarter less**, where we had hoped for half.
On separate cores of a busy machine, 600 seeds took 43.3 and 39.2. The long runs took 0.061 to 0.080 s for a seed, against 0.102 before. So a million take 17 to 22 cores for an hour.

Seeds 1 to 200 have the same traces and counts as before, byte for byte. The changes were not timed one by one. These are their shares of two profiles, of 120 seeds and then 600:

| change | before | after |
| --- | ---: | ---: |
| The outbox's check decodes each copy once, and recovers again only if there is a new one. | 22% | 19% |
| The rehearsal compares values, and formats only those that differ. | 11% | 6% |
| A live mark is read from the queue, and not by opening the account at each tick. | 5% | under 2% |
| `memkv` lists an account's bodies without a search for each. | 3% | under 2% |
| A frame is decoded ahead of its turn only if it is a proposal. | 2% | not profiled |

What is left is flat, and mostly the server's own code: decoding is 21% and allocation 21%. A profile-guided build gained nothing.
The collector at 100, 400, 1600 and 6400 percent took 4.3, 3.5, 3.3 and 3.4 s, so 1600 stays.

## Mutations
Each mutation had played 10,000 seeds, which came to a day of one core. Now it tries [its recorded seed](../../internal/lab/sim/testdata/catching-seeds.json), or else stops at the lowest that breaks its promise, and records that.

| run | the simulator's rows | rows with a test of their own | CPU seconds |
| --- | --- | --- | ---: |
| 5966238d, with no record | 123 of 125 caught, one of them falsely | 43 of 44 | 5,600 |
| 610137b7, leaving out the false one | 123 of 123 | 45 of 45 | 1,900, most of it compiling |
| 63c44807, all of `make mutations` | 123 of 123, each by its recorded seed | 46 of 46 | 1,840 |
| d4ecce7a, the same, with the release's rules | 123 of 123, each by its recorded seed | 46 of 46 | 1,390 |

Half are caught by seed 20, and the last at 7480. Three rows are new: two for `BindLines`, which seed 1 catches, and one for storing omissions at a step's end, which seed 207 does.

| it survived | why | now |
| --- | --- | --- |
| telling a rebuilt side what has been heard | The rehearsal stopped 8,069 seeds first. | The row takes that out too, and seed 28 brings back deleted mail. |
| a jump beyond the lost side's own | We think that the jump's extra, of 2,048 or more, clears the few numbers that a run uses. One seed broke another promise. | **The simulator doesn't catch it.** It has a test of its own. |
| proposing only deliveries and flags | Seed 4013 seemed to catch it, but fails with no edit. One seed broke another promise. | **The simulator doesn't catch it.** It has a test of its own, and a catching seed must now pass unedited. |
| a link's kind goes by the first wishes | Since a side remembers its peer's wish, both sides of its test wished the same. | The test has both cases. |

The record has a use that we had not foreseen. After K82's first fix one row needed a later seed, which showed that the new excuse was too wide. It is narrower now, and the old seed catches that row again.

## The model of the numbering
It had passed [proposals](../proposals.md) from both roles. With only a follower that has stored a verdict proposing, it holds in the same four explorations, of 1.4 to 7.2 million states.
It still fails if a proposal is not returned, is taken without its body, or is answered before its sync. Its 34 checks without proposals came out as they should.
We stopped the check of an early verdict, since a follower sends none. The model has no echo.
