# An attack on the fixes for late disks and moves

By somebody who wrote none of them: K1, K2, M7, S11, M2, K8, F12, L5, L6, L7, L16, L22, K9 and N5. Each bug's file has the details.

## What broke, and is fixed
| | |
| --- | --- |
| [F12](../bugs/F12-move-discards-new-mail.md) | A restored directory dropped an account that had moved back, with its new mail. It also dropped the real copy of one that had no messages. |
| [L5](../bugs/L5-late-mail-of-a-moved-account.md) | A replaced machine's mail was wiped on one side by an emptying that it crossed. A late disk at the new pair hid one at the old. |
| [K2](../bugs/K2-move-on-an-old-disk.md) | A lost disk's fast clock revived deleted mail. Its moves were dropped once the account had left. |
| [L16](../bugs/L16-late-disk-doubles-an-import.md) | A late disk revived imported mail, if the rerun had come over a retry window after the loss. |
| [K8](../bugs/K8-served-as-empty.md) | An import reopened an account that had left. |
| [K9](../bugs/K9-withdrawn-uid-returns.md), [L7](../bugs/L7-one-cancel.md), [N5](../bugs/N5-drained-account-cannot-move.md) | What had been left: a replaced disk's withdrawals, the copy after a second `--cancel`, and the freeze's reads. |

The tests of the first and third rows, of L16, K9, L7 and the replaced machine were seen to fail before their fixes. The others use methods that the fixes add.
Four remainders have tests that are expected to fail: one each of K1, K2, K9 and F12.

## What held
- Two pairs of real processes, with an account moving under load, and 159 kills and cuts aimed at each phase. Every promise held but `available`, which a move suspends.
  A first run cut one pair at a time, and the checker reported lost and misplaced mail. It takes the two pairs for one, so it thought the sides apart while they weren't.
  The two cases that were traced were a client's own DELETE and MOVE. The second run cut both pairs together.
- Such a fleet written by 101206c, with moves and ten restarts of a side. It was upgraded a pair at a time under load, with moves between the two builds, and then given a disk from before. Nothing came back.
  That disk had no unconfirmed changes; one that has is K1's remainder.
- A disk that turns up in `frozen` or `freeing`, on real processes.
- 60,000 fresh simulator seeds from 910000000, with all the rules above but K9's and L16's.
- The record of heard changes across a salvage and `resume` was only read, and played by those seeds.

## The changes to the checkers
- `history/moves.go` excused a move after any lost disk, and now only one that its own side's lost disk alone held. Stricter.
- `judge`: dropping `losses == 1`, and `taken && held`, only add demands. So does `compareFacts`.
- The excuse `unfinished` is set only where `lostOn` had excused too. It is K2's remainder, and goes with it.
- The excuse for a second loss now applies only once changes are waived, where it had applied always. Stricter.
- The check for leftover tombstones is looser: after a birth it allows all that are marked unheard, or pinned and not delivered. The new rules need that, and it guards only space.
  A mark on a later deletion would still show as revived mail.
- The split of K9's test keeps all its cases.

## A second look
- **K9:** the witness can't outgrow its sector. It has at most 16 epochs and a fixed array of withdrawals, and its test fills every field, with 2^42 syncs in each epoch.
  Twenty withdrawals in one outage held. With 21 a UID came back, as K9 says: that now has a test, which is expected to fail.
- **F12, L5, K2:** only read, and nothing found. L5's changed unit test and the changed mutation ask the same as before.
