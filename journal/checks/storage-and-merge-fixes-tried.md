# Volumes, rebuilds, late streams and a lagging peer, tried on real processes

An independent test of the fixes from b65d9ff1 to c9104f0f. A model read the changes and ran unchanged servers. Causes are by reading. Each find has a script whose control holds.

## Finds
| id | rank | what goes wrong | from | at c9104f0f |
| --- | --- | --- | --- | --- |
| CV1 | 2 | A late SETACL moves all mail that was ever put back alone to `NAME (recovered)`. | OG14's fix | holds |
| CV10 | 2 | The same, once the pair has lost a disk before. | left by CV1's fix | shows |
| CV12 | 2 | After a second new disk, a late grant lets a guest read private mail. | CV1's fix | shows |
| CV4 | 2 | A late stream revives mail that went to a shared folder and back. | left by MV8 and RD4 | shows |
| CV7 | 2 | A move and deletion on the new disk take what the lost one had filed. | left by RD1 to RD4 | shows |
| CV8 | 2 | A stream that is read apart revives mail in a folder that it only passed through. | after 1.3.0, before b65d9ff1 | shows |
| CV5 | 2 | A returned volume is never read while the peer's is missing. | PB10's fix | holds |
| CV6 | 2 | One large delivery destroys another user's deleted mail on a nearly empty disk. | K318's fix | holds, as that fix was undone |
| CV11 | 2 | With COMPRESS, or by DELETE, a client deletes behind a refused COPY. | left by OG5 | showed at adc8d7c5 |
| CV2 | 3 | The new command restores no account to 1.3.0. | OG8's fix | held at adc8d7c5 |
| CV3 | 3 | `--folder A --undo` takes nothing after another folder's restore. | OG8's fix | held at adc8d7c5 |
| CV9 | 3 | A volume that is mounted again read-only stays missing. | left by WP2 and XS3 | shows |

## What held
| part | tried | result |
| --- | --- | --- |
| K101, under load | 18 rounds, with one side's file system frozen for 0.1 to 1.8 s at a time, and cuts, silences, pauses, kills, lost disks and lost machines. Four were beside 1.3.0. 97,830 deliveries and 176,188 IMAP commands, held to the promises by an earlier test's checker. | Nothing lost, doubled, revived or wrongly renumbered. |
| K101, late slips | 6 runs of 14 accounts: mail beside a frozen disk or volume, then a cut or a kill, and a deletion, move, purge, RENAME or DELETE before the thaw. 2 runs in which the machine was lost. | All ended right. The survivor had all 168 messages each time. |
| K101, waits | 8 senders, beside syncs of 1.2 s or a link of 2 Mbit/s; one run each. | As before the change: no answer took over 0.3 s. |
| Late streams | 4,000 random stories, each against the same steps over a plain partition, with earlier moves of each message. | 39 differed: 2 as CV4, 29 as CV7, 8 as CV8. None with a restart, an old disk or `declare-gone` and the client on the survivor. |
| Rebuilds of an old disk | 3 runs of 150,000 messages with 128 MiB, and 3 of 60,000: kills, cuts, and `resume`. The faults were timed by CPU use, so it is not proved that one fell within the emptying. | Both sides alike, with the right counts and deleted mail. |
| Volumes | 10 stories of restores, bare mount points, both sides' volumes away, and read-only ones; 4 on ext4, with a freeze at the start and power cuts under load. | No acknowledged mail lost. They led to CV5 and CV9. |
| DC3 | An old disk after a purge, an undelete, and an expiry. | Its offer brought nothing to the peer that was purged or had expired. |
| OG5 | CLOSE, and NOOPs between the commands. | Refused. |

## Changed tests
| test | verdict |
| --- | --- |
| `TestADiskThatIsPutBackHandsOverItsDeletedMail` | Stricter: no longer expected to fail. |
| `TestALongLogIsTrimmedInSlices` | Stricter: it also bounds each step, and checks what is left. |
| protocol's `rig_test.go`; the simulator's `slips.go` | As strict: two hooks, and a new signature. |
| `TestWhatBothSidesLoseIsReportedAndComesBackWithEitherVolume` | Follows PB10 on purpose. But it now restarts the side after the mount, so it no longer shows a return to a running server. CV5's test does. |
| `TestMailThatIsDeletedAsFastAsItComesDefersNoOther` | Removed with K318's fix. K318 is therefore open again, and needs a test that is expected to fail. Whether it has one was not checked. |
| the simulator's `rehearse.go` (802a0399) | Loosened, narrowly: it leaves out the overruled move and the rivals of each rescued copy that has moved. Those fields decide later rescues. |

The other changes to the simulator's judges and to test/check were not read.

## Claims that go beyond the code
- volumes.md says that an empty volume stops the start while the metadata is new. If *all* volumes are bare mount points, `restore server` writes beneath them and exits with 0. It can't tell them from new disks.
- away-is-not-gone.md's "Once either is back, the other dies by itself" did not hold for a dead one (CV5).
- agreed-with-the-wrong-disk.md reads as if the root were cured for an unread stream. CV4 and CV7 have that root.

## Leads
- CR5's recorded cost shows: after a one-way cut, a DELETE took mail that the renaming side had shown, in 6 of 6 accounts. K101 may widen that, as a lagging peer now files up to 1,024 unconfirmed slips.
- While a stream is unread, mail that moves to another account is kept even with `keep_deleted = 0`, and a purge in that account may miss it. Not run.
- `syncFound` now passes over a volume's failed sync at a start. Not run.
- Not run at all: BU6, OT4, OT7's salvage, OG1 to OG4, OG6, OG11, K170, K288, and LX4's sweep when its reminder falls due.
