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
Not tried: a replaced machine in a fleet with slips, and `reinstate` in the walk.
