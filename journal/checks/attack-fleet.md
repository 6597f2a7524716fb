# The attack on the fleet: lost pairs, restored directories and shared folders

By somebody who wrote none of the code. The drivers are not in the tree. Restores of etcd were played by writing an old record and compacting; `etcdutl` is not installed.

## Both disks of a pair, and the directory
Two pairs of real processes, and one account. Each round took mail, deleted and moved some, backed a side up, and began a move. In a random phase, or after the end, all four servers were killed. Then came any of these:
a pair lost both disks and got an earlier backup; one side got an empty disk or a backup; the directory went back to one of the account's last sixteen records.

It demanded that all mail on a surviving disk could still be exported, that one pair at most served, that no UID named two messages, and that a status or the move named the account if any mail was not shown.
Deleted mail could return only from a backup of a pair that had lost both disks. It then followed the runbook, naming either pair as the owner, and demanded all that mail back.

[T6](../bugs/T6-a-move-dropped-what-lost-disks-had.md), [T7](../bugs/T7-a-restored-directory-hid-an-account.md) and [T8](../bugs/T8-two-pairs-one-uidvalidity.md) were found while it was written, and fixed first.
Seeds 1 to 4 ran on a first version, and three stopped at its own slips: it did not wait for the servers to follow a restore, and took a better backup's mail for revived.
Then seeds 1, 2, 5, 6, 7 and 12 passed (304 rounds), and 11 found [T9](../bugs/T9-a-restored-directory-repeated-a-discard.md).
With that fixed, 14 passed, and 15 found [T10](../bugs/T10-an-unfinished-copy-was-served.md). The other two failed for these reasons, which stand:
- In 11 the driver gave `--assume` to the pair with the copy of a failed freeze, and UIDNEXT went back. That is the operator's word, or T10's remainder.
- In 13 `restore account` had brought mail back under new identities, and a backup with the originals was then put in as a better disk. Two messages were there twice: [T11](../bugs/T11-a-better-disk-doubled-restored-mail.md). One more went, rightly: it had been deleted before that backup was taken.

With T10's fix, and a driver that no longer takes an account from an owner that shows all its mail, 15, 21 and 22 passed (123 rounds).

Besides:
- An account never came back on two pairs. One that a restored pair takes for given away is on none until `--reopen`, and status says so.
- After `--reopen` or `--assume` of the other pair, a UIDVALIDITY can be lower than one that clients have seen.
- A restored pair keeps its copy of an account that has left since, and an erasure doesn't reach that. [restore.md](../../docs/runbook/restore.md#a-whole-server) now says so.

## Shared folders and groups
[The earlier soak](after-the-second-fixes.md#a-fleet-4-runs), with three accounts that share folders, rights that change without pause, and a shared mailbox whose member moves on its own.
Seeds 701 to 705 held: 808 moves and 155 faults, among them empty disks in 702, 703 and 705, which had T10's fix. Eleven redirects went twice, each for a message that had been offered to both sides.

## The newest repairs
| fix | how | verdict |
| --- | --- | --- |
| V2 | 120 stories under the fake clock. | Held. |
| T3, T4 | 200 stories of a body store whose files are taken away and put back, among deletions, scrubs, collections and restarts. | Held. |
| T1, T5, A2 | Read. | Nothing found. |
| Q5 | A frozen partner, with all four servers down. | **Broke.** Fixed. |
| L8 | A removal that a fast clock had seen. | **Broke.** Fixed. |

## The attack on those fixes
By somebody else again. Three pairs moved three accounts at random under load, with single and double cancels and `--discard`, among kills, pauses, cuts, outages of etcd, and disks that were swapped out and came back later.
Four of the eight runs had sides on 101206c or 2fa5c33, and two of those upgraded them on the way. In 1,820 moves and 417 faults no move stuck, and no status named an account at the end.
Six records held every promise but that of service, which a move doesn't keep. The other two could not be checked, as the machine's disk was full at their end. Both were run again, and held.
Twice, in runs with late disks, a move said for a moment that the old pair's copy may be outdated, and then went on by itself.

[T6](../bugs/T6-a-move-dropped-what-lost-disks-had.md), [T10](../bugs/T10-an-unfinished-copy-was-served.md) and [F2](../bugs/F2-keys-after-joining-a-fleet.md) broke, and their pages say how. T7, T8, T9 and the newest repairs of Q5 and L8 were otherwise only read.

Not tried: load during the loss of a pair.
