# Attack on the fixes for late disks (O1's second hand-over, Q1, L5, L6, L16, M7, K10)

By somebody who wrote none of them, but did write the later fixes of O1, K2 and L13 that ran with them. Somebody else has since attacked those: see their pages.

## On real processes
120 random walks of [replace-a-disk.md](../../docs/runbook/replace-a-disk.md), as a scratch test. Side b was replaced with six messages that only it had, delivered
or appended, and with a move that crossed a deletion. Half of the pairs had been rebuilt before, as in Q1. Each walk then had six of these slips:

- The old machine hands over while its successor is down, and the host's disk is then lost.
- The host's disk is lost while it passes the mail on over a narrow link.
- The successor's disk is replaced during the hand-over.
- Any of the three is killed at a random moment.
- The old machine loses its `meta` folder.
- A user deletes a message, which may be one that was handed over or rescued.

As soon as the old machine said `handed_over`, it and one side were killed, and every body was fetched from the other side.
**All 120 had just the mail that they should**: none lost, doubled or revived.

## By reading
| fix | what was looked for | found |
| --- | --- | --- |
| O1's second hand-over | A last line that is heard though an earlier one was not; a reclaim that is cut short | Held. But "switch it off" could come before the queue had been counted after a start, or before a body that had just been found lost was listed. The new last question ends both. |
| Q1 | What else a recovery forgets | Only the bequest, which is [fixed](../bugs/O1-source-lost-in-a-rebuild.md). `Reborn` is set again by the rebuild, and a stale account leaves a move's lines out anyway. |
| L5, K2 | An account that leaves and comes back before the disk turns up | Broke: [H1](../bugs/H1-late-move-after-a-round-trip.md). |
| L16 | The same | Held: pinned tombstones travel with the account. |
| L6 | An account that has left, or is erased, holding up the last question | Held, and its test passes. |
| M7 | A move's lines among those that are offered again | Held: the host drops them each time. |
| K10 | Doubted facts beside a tombstone's escape | Held: they hold their bodies under different owners. |
| L13 | A new owner that is renamed before the old machine boots | Broke, and is [fixed](../bugs/L13-name-reused-while-apart.md) with the rest. |

The later attack tried a damaged outbox, and 101206c as the host, the successor and the replaced machine: the mail reached both sides in each mix.
Not tried: `reinstate` in the walk.

## In a fleet that is moving accounts
A scratch test on two pairs of real processes, by somebody who wrote none of the code. Each round moved two accounts to the other pair, and one move in eight was cancelled. Before the move, in one of
its four phases or just after it, a side of the old pair, the new or both got one of these: an empty disk, an old snapshot, a restored backup, damaged metadata, a rolled-back machine,
a new machine, its own earlier disk, or its replaced machine booting again. Snapshots and backups were from several moves before, and the last two had mail that nothing else had.

Clients delivered, retried, moved, flagged and deleted on the side that kept its disk, and read on all four. So no loss had an excuse, and the test had its own record in place of the history checker.
After each round it compared every message, flag, agreed UID and UIDVALIDITY on both sides of the owner, and had the other pair refuse logins.

| seeds | on | rounds | result |
| --- | --- | --- | --- |
| 1-7, 11-13 | 805d2dd | 28 | Seven runs had a move stick for good: [V2](../bugs/V2-a-busy-account-never-moved.md). |
| 21-27 | half of V2's fix | 151 | Three passed. Four stopped at the test's own slip: it rolled a side back to a machine that had been replaced, which rightly did not serve. |
| 31-33 | V2's fix | 226 | Passed, but that the folder of 33 was deleted by mistake in its 67th round. |
| 34, 35 | the same, with more load, plain kills, and deliveries to both sides beside those and damaged metadata; 35 on a slower link | 134 | Passed. |
| 41-43 | the same, with one or two moves before the earlier disk or machine turned up | 21 | 41 and 43 had a move wait with the wrong advice: [A2](../bugs/A2-a-move-back-blamed-the-directory.md). 42 did not build. |
| 44-46 | as those, with A2's fix | 60 | Passed. |

**No mail was lost, doubled, revived or renumbered, and no account had two owners or none.** A late disk's mail either reached the owner, or was named by the status or by the move and could be
exported. Such a move waits for `--discard`, as [grow.md](../../docs/runbook/grow.md#a-move-that-waits) says, and the test gave it.

Once, a rebuild brought a seal back in mid-copy, and the move said that the pair had given the account away. Its next step is to lift such a seal.
Both disks of one pair, a restored directory together with a lost disk, and accounts that share folders were [tried later](attack-fleet.md).
