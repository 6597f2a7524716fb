# Wiping, seeds, retirement and the record

An independent test of `may_wipe`, `twinbox seed`, `twinbox retire` and the pair's record, as of 54535246. It read the receipt, the hand-over, both ends of a seed, the rules for seats, and the usher.

## The receipt
A third machine ran beside a pair on the fake clock. It was asked every 5 ms, and at its first yes the sides were parted, and each had to show the mail by itself.

| spoilt | cases | outcome |
| --- | --- | --- |
| The survivor: a backup, a snapshot, an empty or recovered disk, lost bodies, a new pair; beside a machine that had retired, been told, or not | 39 | 6 wiped the only copy: [MW1](../bugs/MW1-may-wipe-beside-a-snapshot.md). |
| The old machine: its log, manifest or tables harmed in eight ways, or no metadata, witness, bodies or data, or an older folder; after one start, and two | 62 | With lost records it was always kept. With its bodies away it was not: [MW2](../bugs/MW2-may-wipe-with-unread-mail.md). |
| The pair, after a receipt | 2 | Live mail came again. Deleted mail did not: [MW3](../bugs/MW3-deleted-mail-handed-over-only-once.md). |

A snapshot of the survivor from between the two machines, with no registrar, is rebuilt from the successor, and nothing is lost. If the successor is lost too, a UID is used again. That is so without a retirement as well, and is in limit 3.

On real processes, an account command on a cut-off or retired machine kept its disk. That command still says that the other side will make the same change when they are next linked, which they never are. Status says to repeat it.

## The runbook, on real processes
| | |
| --- | --- |
| 12 passes of a seed under load on both sides, with a kill of the survivor; then 22 kills of `seed --seat` or `serve`, each a little later | No damaged or missing body, so the ring's late writes do no harm. The ledger and `verify` were clean. |
| The new machine is started first | [MW5](../bugs/MW5-an-early-successor-was-refused-after-a-retirement.md). |
| The witness is copied before the retirement | Nothing is lost, but UIDs jump by 33 million. |
| It is copied after | The new machine takes itself for the retired one, and goes on doing so without that witness. Its status gives no advice that fits. |
| The wrong side is retired | The other then refuses to. |
| A side of either pair retires as an account moves, six times | The move ends, or waits for the successor and says why. One pair served the account meanwhile. |
| etcd is away | A new machine's peer says so plainly. A new disk did not: [MW6](../bugs/MW6-a-new-disk-blamed-the-record.md). |
| Both machines are lost, with a backup, a seed or nothing | Both newcomers print the `pair vacate` command, which works. Beside the seed, the retired machine made up the rest. |
| A clone of a seated machine reaches etcd, and meets an empty one | With registered addresses it finds the real peer, and stands by. **Without, it unseats the real peer,** and leaves the pair on one copy. That machine does not say that it may be wiped. The drill's steps forbid this, and nothing else prevents it: [TC2](../bugs/TC2-a-clone-unseats-the-real-peer.md), since fixed. |

Reading the rule for deleting a seed found [MW4](../bugs/MW4-a-seed-followed-a-rolled-back-survivor.md). A failure of `TestAnUntoldMachineGetsNoPeer` under the race detector led to [MW7](../bugs/MW7-a-former-machine-exited-on-its-successors-word.md) and [MW8](../bugs/MW8-may-wipe-on-an-older-folder-in-a-fleet.md).

## A review's stories
| story | now |
| --- | --- |
| `bodies` | All 57 came back. |
| `move_twins` | 95 reads gave a wrong message, and there were 103. It copies the witness and boots both, which the runbook forbids. `admit` now refuses to drop the changes unasked. |
| `move_old_first` | Likewise: the later copy stands by with its mail, and `admit` asks about its changes. |
| `told_then_reinstate` | It still undoes 150 changes, and gives new UIDVALIDITYs, with a gap in status. 14 messages whose bodies only the destroyed machine had are listed as lost. A healer must never do this. |

## Changed tests
- `TestAFullWitnessFitsInASector` is sound. Each new bound is one that the code or a path's length enforces, or a century's count, and it now fills more fields. It left out `Apart`, which is added. With 15 starts a witness forgets one start sooner.
- `TestNewDisksBesideAnOldWitnessAreSeeded` had lost more than the alarm that flaked: that the mail is there, doesn't cross again, isn't read again, and leaves no seed. The alarm was a real bug, TA1, so the narrowing was wrong, and is undone.

## Only read
- `own.writing`: a hung witness holds up an answer just as it does the sync before it, and either write counts as a stall.
- `vouchesAlone` found nothing. By `followsOldRules`, a newcomer with a directory also seats itself beside a clone that has none.
- `Seat` syncs each step before the next. It was killed, but its power was not cut.

Not tried: a peer of 1.2.0, and a snapshot with its memory.
