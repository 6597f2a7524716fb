# The attack on proposals

Somebody who had not written [proposals](../proposals.md) checked them before they were merged, together with the body's shared sync.
Both prices that their author had named were real: [P70](../bugs/P70-an-early-answer-costs-mail-its-uid.md), which was wider than named, and [P71](../bugs/P71-a-rollback-by-one-proposal-goes-unnoticed.md).
All runs below are from after those fixes.

| what | result |
| --- | --- |
| All stories, once, with proposals forced on. | Only `TestSyncsInSeries` fails: the follower's delivery and STORE take one sync less, as they should. |
| Chaos for 150 s with syncs of 10 ms: kills, resets, damaged metadata, empty disks. | 17 faults, no promise broken. The longest wait was 2.3 s, on shared cores. |
| Chaos for 120 s with proposals forced on, and old machines too. | 20 faults, no promise broken. |
| Chaos for 60 s with syncs of 10 ms, and 50b7ed17 as side b: kills and resets. | 12 faults, no promise broken. |
| One more run, with an old machine under strace. | Void. The lab waits for each thread to stop, and a traced one never counts as stopped. |
| 2,600 seeds of the simulator. | None failed. The last 2,000 made 6,511 proposals, and forgot 177. |
| The simulator's nine wrong forms of proposals, each until its first failure. | All are caught, the last by seed 4,013. |

A STORE's two removed syncs were read, and ran in all of these. We found no way to an answer with one copy.

## Tests that changed
- `TestSyncsInSeries` wants exactly the syncs that are left, and `power_test.go` has only gained a plot. Both are as strict as before.
- The tests of proposals ran for both roles, and now run for the follower. The timing of an account's first delivery is gone with that proposal.
- The story of a machine that goes back allowed that to go unnoticed. It now allows that only if the peer crashes too.
- The wrong form that answers before its own sync now leaves out the echo too, which waits for the same sync. Two others name the check that now catches them first.

## Not tried
Power cuts on real processes, and Sieve or aliases across one. A kill leaves unsynced writes in place, so few of those forget a proposal: the stories and the simulator do that.
