# A test of the later changes to the guard, hosts and storage

On real processes, at a5c57b61 and then 79a510ca. It was short, with few runs of each case. **The changes to hosts (6166195f, 354274e1, c39fbd75,
and the healer's part of 0f4222c9) were not run, and only partly read.** 091af72a, a56aff4f, 78733671, 1e7a4efe and dfb1525e have no run of their own.

## Finds
Each holds on 1.3.0, and with its trigger left out.

| id | rank | runs | what goes wrong |
| --- | --- | --- | --- |
| GX1 | 2 | 4 of 4 | A full third machine and a lost data disk: all mail comes back from the folder, but status is critical and forwarded mail gets 451, until `admit --discard`. |
| GX2 | 2 | 3 of 3 | On a full disk a pipelined COPY is refused, and its STORE and EXPUNGE are carried out. The mail is only among the deleted. No promise is broken to the letter. |
| GX3 | 3 | 3 of 3 | With volumes and a data disk of under 2 GB, STORE, MOVE and APPEND are refused while the side takes mail and is called ready and not full. |

## What held
| case | runs |
| --- | --- |
| The scripts of GV1, GV3, GV4 and GV5, at 79a510ca | 1 each |
| A backlog of 10,000 changes with moves, a rename and held deletions; three crashes; a ruined manifest. Mail, flags and held mail all came back. | 1 |
| A backlog of 40,000 messages; nine or ten kills soon after a start; all metadata ruined. Nothing acknowledged was lost. | 4 |
| A stand-in taken out by a reload, linked or in an outage, and then a lost disk. The folder had everything, and the guard ended. | 3 |
| A disk lost with one lodged message, its successor restarted, the stand-in away, `keep_deleted = 0`. The guard held and ended, and the kept mail was dropped. | 2 |
| A full stand-in, a catch-up, and then a lost machine: no false alarm. | 1 |
| `declare-gone`, `admit --discard` for the mark, and then the machine's return with its folder: all 20 messages. | 1 |
| `retire` is refused when both sides are full and lack each other's mail. | 1 |

## Tests and judges that were changed
Judged from the lines that were removed or replaced.

| test | verdict |
| --- | --- |
| lodging/guard_test.go | Follows the new obstacle. |
| HL1, HL6, HL7 and VT5's tests | Stricter: no longer known bugs. HL1's now admits with `--keep-changes`, as status advises. HL6's runs only with `-long`, and no longer by `TWINBOX_LONG`. |
| stories/standin: main_test.go, admit_test.go | Stricter by a judge of status; a helper. |
| healsim's retirement | Follows the change: two full sides may part. |
| damage/recovery_faults_test.go | Follows the new kind of read. |
| durability/reserve_test.go | Resized for the larger grace. Slightly weaker: it moves 500 messages to Trash, where it moved all. |
| ledger/unconfirmed_test.go | As strict. |
| volume/fate_test.go, rebuild/volumes_test.go, healing/spare_test.go | Stricter. |

## Words that claim too much
- LX7's page puts the ration's cost "on a disk that already defers mail". See GX3.
- GV3's page says that a reload is enough to take a stand-in out. In an outage status then still warns that the side "is doing without its stand-in", as "another stand-in takes its place".

## Leads
- The advice for a mark, `admit --discard`, gives up every kept stream of that machine, so also a doubtful or damaged one with mail.
- On a full side `undelete --dry-run` fails with "the disk is full", even when it is run on the peer. It was not compared with 1.3.0 at the same point.
- `IsPeerUnfilled` says no if the pair has never been safe under this release. So VT5 may remain for a side that is upgraded while its peer is lost.
- The ration refuses switching a Sieve script off, and a move to a Trash that lacks `\Trash` or is in another account, as changes that free nothing.
- A side that restarts while its lost stand-in is left out of its settings has no client for one, and needs a restart to get the next.
- `mustGo` now lets only a full side go before it has caught up. Does a drain of a damaged or unready side that is behind ever end?
