# A million seeds

The release check asks for a million fresh seeds and every mutation. These runs prepared for that: **131,735 fresh seeds, and not the million.**

## Seeds
Every run is counted. Each fresh one was stopped early, some for a newer build.

| commit | from | played | failed |
| --- | --- | ---: | --- |
| 5966238d | 3000000001 | 15,369 | 3000005259 |
| 9412ecbf | 3001000001 | 34,327 | 3001002355, 3001012240, 3001026454, 3001032513 |
| 9412ecbf, with K81's fix | 1, so not fresh | 10,000 | 4013 |
| cb051fab | 3002000001 | 27,745 | 3002021725 |
| cb051fab | 3003000001 | 25,658 | 3003001903, 3003004363 |
| 63cefe7b | 3004000001 | 28,636 | none |

All nine fail at 03097b4c too. Five were faults of the simulator, and four still fail:

| seeds | what it was | now |
| --- | --- | --- |
| 3000005259 | [K80](../bugs/K80-the-judge-kept-a-move-that-a-spare-drops.md): the judge didn't know what `admit` drops. | passes |
| 3001002355, 3001012240 | [K81](../bugs/K81-a-rescued-copys-tombstone-was-taken-for-a-leak.md): a tombstone that has to be kept. | pass |
| 3001026454 | [K82](../bugs/K82-the-judge-wanted-a-proposal-from-a-backup.md): mail that was acknowledged alone after a backup went with its disk. | passes |
| 3003004363 | [K84](../bugs/K84-the-simulator-collected-a-waiting-proposals-body.md): the simulator's driver looked for a body too early. | passes |
| 4013, 3003001903 | [K83](../bugs/K83-an-admitted-snapshot-revives-mail.md): an admitted snapshot brings back deleted mail. | **fail** |
| 3002021725 | The two ways to rebuild differ by 257 in `NameBytes`, after a drill. `recordName` charges for a name's fact even if that is blank. The seed passes if it doesn't. | **fails** |
| 3001032513 | They give the same 270 messages new UIDs in different orders: the log numbers 2 and then 268, and the snapshot all at once. We think that either is right, but did not find why they differ, so the check stands. | **fails** |

The fixes of K80, K81 and K82 each excuse one more case. At this rate a million seeds would have some twenty failures of the kinds that are left, and more of new kinds.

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
