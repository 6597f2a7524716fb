# The attack on shelves, short convoys, and collection without suspects

It was made by somebody who wrote none of [shelves](../shelves.md) or [the vetting of new bodies](../new-bodies.md).
**No run lost, doubled or renumbered a message.** Reading found one narrow fault in a recovery without the manifest: [B70](../bugs/B70-a-compacted-shelf-hid-a-log.md).

## Old tests, with many more shelves
Few tests have an account that is large enough for a shelf. So they were run on two altered builds.

| build | run | failed |
| --- | --- | --- |
| Every snapshot is shelved | The stories `rebuild`, `damage` and `durability`, once before convoys ran side by side and once after; `moves`, `catchup` and `mail` once | U7's story, both times. It delays every table by a second so that only its large account is late, and here the small ones are too. It passes on the real build. |
| Every account is shelved at its first write, and again at one write in 200 | Once each, on real processes: all of `test/fleet`, `test/moves` and `test/offsite`, and those of `test/faults`, `test/clients` and the commands that are about chaos, damage, full disks, upgrades, backups, restores, removal and renaming | Two of the off-site copy's. One counts on a single base, and each shelf starts a new one. The other, about damaged catalogs, also failed 25 of 25 times on the real build, and 2 of 2 on the commit before shelves. |

## New trials
| trial | runs | result |
| --- | --- | --- |
| A pair of 50b7ed17 is upgraded and rebuilt five times: new from old, old from shelves, and new from new in both directions. Every UID, flag and size in two folders is compared, and `verify` is run. | 2, with 12 and 30 accounts of 500 to 8,000 messages; 24 kills, 21 of them within 30 ms of a table's appearing | held |
| Those accounts are erased | 1 measured | After 30 s no segment was left, and the tables had shrunk from 1.2 MB to 5 KB. Folder names stayed in Pebble's logs until a restart. |
| The power fails at each of the first 8 syncs while a restored backup of a rebuilt side is rebuilt again, with its manifest and without | 16 cases, 5 times | held; `TestPowerFailsWhileAnAccountMovesFromOneShelfToTheNext` |
| A shelved account is restored from a backup and from the off-site copy, and so are both servers | 4 | 3 held; the first expected a wrong count. `TestALargeAccountIsRestoredFromTheCopiesOfRebuiltSides` fails if a restore doesn't follow the pointer. |
| Random orders of deliveries, abandoned bodies, deletions, seals, passes and power losses | 500 seeds | just the linked bodies stayed. `TestInAnyOrderOfEventsJustTheLinkedBodiesStay` keeps 8 seeds, and fails if a claim is never forgotten. |
| A rebuild of 400,000 messages under live mail, with every message read back | 1 | right |

## Seen by reading, and left
- A shelf that is taken just between two logs leaves a gap in their sequence numbers. While both are on the disk, a recovery doubts that it has read everything, even if it has. That errs on the safe side.
- A body is claimed before its link is committed. If its segment is vetted in between, and then the server dies or the step is discarded, only the next scrub finds that it is garbage.

## Not run
Slow syncs, level 0 near Pebble's limit, and more than a few hundred shelves.

## The tests that were changed
| test | verdict |
| --- | --- |
| `TestLargeCommitsKeepTheirOrderWithoutTheManifest` | As strict: the same seeds and comparison. Its shelves always come in order, so it could not show B70. |
| `TestALargeCommitIsTheSameInTablesAsInTheLog`, and `recordsOf` | Stricter: it moves twice, and keys that are left at home or on a dead shelf still show. |
| The filter's | Stricter. |
