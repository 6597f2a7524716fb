# The merge's new rules, tried on real processes

Tried at 10586d0a and 6b02aa4a. All eight finds still show at 2d77e616.

## What was tried
- 45 written stories of renames, deletions and retries, with the sides swapped. Each ran on a plain link, after a lost disk, on 1.3.0, and with one side on 1.3.0.
- Random stories of up to seven steps on a parted pair, each in its own account. The same steps were played over each way of crossing, and the endings compared with a plain link's. That finds differences, but no mistake that all ways share.

| stories | how they crossed | ended otherwise |
| --- | --- | --- |
| 300 of moves and expunges | either disk lost; a narrow link cut ten times; on 1.3.0; beside it; upgraded while apart | 0 |
| 300 with a shared folder | a link cut ten times; 60 of them behind a backlog on either side | 0 |
| | either disk lost | 15 of 600: MV8 |
| 500 with RENAME and DELETE | a link cut ten times | 0 |
| | either disk lost | 23 of 1,000: MV1, and see the leads |
| 500 of retries and changing scripts | a link cut ten times | 0 |
| | either disk lost | 16 of 1,000: MV3, and the double that the design admits |

The two sides were never seen to differ. These held too:
- The 22 scripts of EL1 to EL8, K280, KL10, RQ3 to RQ6, K210, DV1, DV2, DV5, FD9, KN11, KN14 and KN15.
- 80 moves of one copy onto another on a linked pair, straight after the delivery: none was dropped.
- `undelete` after a rename has saved a folder makes no double.
- A new disk takes a large account's mail if it has no script, and defers it if it has. Beside a frozen peer it takes it within 3.0 s.

A lost disk's RENAME saved an empty folder at 10586d0a. a6fd418f cured that, and brought MV1.

## Finds
| id | rank | 1.3.0 has it | what goes wrong |
| --- | --- | --- | --- |
| MV1 | 2 | no | a lost disk's RENAME revives mail that both sides have deleted |
| MV2 | 2 | no | with one script on both sides, a retry for a new tag outlives its deletion or move |
| MV3 | 2 | no | a move that was undone destroys a delivery's other copy |
| MV4 | 2 | no | beside 1.3.0, a script's retry comes back after its deletion or move |
| MV8 | 2 | yes | a lost disk revives mail that went to a shared folder and back |
| MV5 | 3 | no | a parent's RENAME revives a folder that the other side has deleted |
| MV6 | 3 | no | a follower's conditional STORE gets MODIFIED though its condition holds |
| MV7 | 3 | no | beside 1.3.0, a new disk defers a large account's mail, though it has no script |

## Changed tests and judges
These were read, not run.

| what | verdict |
| --- | --- |
| judge/doubles.go, `givesWay` | **Loosened.** It accepts a drop for any earlier move of the peer's into that folder, even one that was undone, or whose side had both copies. That is MV3. |
| judge/moves.go, `renamedRefuges` | Follows K280, but is **loose.** Any write of the folder's name excuses a revival once a disk has been lost, even if the renaming side deleted the mail too (MV1). It allows the rescue, and doesn't demand it. |
| judge/moves.go, `surelyLeft`, `mustBeRescued` | Stricter. `surelyLeft` is off after a lost disk. |
| judge/moves.go, `deletedWhileAway` | Follows EL2: stricter in which folders count. It only excuses a deletion, so it doesn't catch MV8. |
| sim/filters.go, `Misnamed` | Stricter for only copies. It now passes over kept mail with a detail, and namesakes, on purpose. |
| sim/standin_read.go | Follows `LookAhead`, but over a whole stream, while the server looks over one flush. It is kinder than the server there. |
| sim/server.go, tidying.go, sim_test.go, one_identity_test.go | As strict. |
| lodge_test.go, SD4 | Another story with the same demands. Its first, a move within one folder, is no longer tested there. |
| filing_test.go, X6 | Stricter. |
| the three files of mutations | They follow the code. "A trip's later stops" now cuts to 1, not 0, which is stricter. |

## Claims beyond the code
- limits.md, section 4: "New mail for INBOX waits for nothing". On a new disk it gets 451 if the account has a script, or the peer runs 1.3.0.
- promises.md, promise 4, and limits.md, section 6, name only a move as outliving a deletion. A RENAME now does too, and a parent's.
- sieve.md: each folder has it once "until a client moves or deletes that copy". See MV2 and MV4.
- The pages of KN11, KN14 and KN15 say "Fixed" with no condition. Beside 1.3.0 there is MV4.
- d5c9e987: "A link, a stream and a hand-over all call it". Not for a return from another account (MV8).

## Leads
- With `keep_deleted = "0s"`, a DELETE apart, a RENAME, and the renamer's disk lost 75 s later: the message is saved with no body. Status is critical, and the folder can't be deleted. Seen once. Limit 1 says this of a move only.
- Mail that the deleting side moved into a folder that the other had renamed ends in other folders after a lost disk than on a link. Seen once.
- If the deleting side had set `\Deleted` before its DELETE, mail that a RENAME saves has the mark after a lost disk, but not on a link. The next EXPUNGE takes it.
- A DELETE in the first 2 s of a silent cut keeps no Escape (`hearsPeer`), so a lost disk's RENAME may save nothing. By reading.
- Not tried: a replaced machine's hand-over, a stream of several flushes, a stand-in on a third machine, skewed clocks, a purge before a late RENAME.
