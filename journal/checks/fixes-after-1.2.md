# The fixes after 1.2.0, read by somebody else

An independent reading of the fixes of known bugs since 43dbbf6a, and of the checks that they changed. It leaves out the stand-in, the limits of UIDs and the accounts.

## Found
| | how | |
| --- | --- | --- |
| [RX1](../bugs/RX1-restored-mail-is-deleted-when-it-comes-back.md) | By asking what else has the UIDL that OY7's rule goes by. Then seen on a healthy pair of real processes. | Fixed. |
| [RX2](../bugs/RX2-shielding-revives-and-doubles-restored-mail.md) | By asking what follows from a client's move, which FF5's rule made. | Fixed. |
| [RX3](../bugs/RX3-a-scour-bloats-the-manifest.md) | By reading when Pebble starts a manifest, and then measuring. | Fixed. |
| KC4's meeting number | A step read its `Place`, and then the number. With a whole meeting between the two, a move from before a link passed for one from after it. | The number is read first. It has no test, as nothing can hold a step between those lines. |

RX1 and RX2 are in rules that the simulator doesn't reach, as it has no restores. Each had passed a test of its own story. What broke them was the next thing that a user does.

## Two tests that had failed
- `TestCommandsInFlightSurviveAPromotion` failed every time, and no mail was missing: it wanted the EXISTS that CY11's fix withholds. It now checks that, and reaches its old checks of both numberings through a change by an old UID.
- `TestAnAdmittedSnapshotOfAForgottenOutageShowsNoDeletedMail` had failed between b31a320c and f6694321, when the new tombstone rightly proved its mail deleted. Since then it passed 16 runs of 16 on a loaded machine.
  It still sleeps 6 s for a tombstone that lasts about 4, as no command shows tombstones.

## Tried on real processes, and held
- `admit --keep-changes` of a rolled-back side that had moved mail to another account and back, renamed and deleted folders, reused an APPEND's identity, and deleted mail that the pair had filed. Nothing was lost or doubled, and the pair's later revocation stood.
- `restore account --undo` after a MOVE and a COPY, a second restore, an undo apart beside a MOVE on the peer, and then `undelete`.
- A machine lost with its witness while six bodies were crossing: status is critical, and `loss` lists them.
- An upgrade from 1.2.0, one side at a time with a backlog, in which undeleted mail goes to a shared folder and back, and deleted mail is retried.

## Only read
- **KC4 after rollbacks.** Equal numbers mean the same last meeting. Each kind of link begins with one, nothing crosses before it is stored, and a late disk's deletions don't count. A purge doesn't take the returned message, which errs towards keeping.
- **A paused machine.** One that is paused for over a retry window with both clocks, and takes a delivery before it meets its peer, doubles a retry there. Its records are those of a side that took the mail before the pause, whose repeat must be kept.
- **Pins of recent deliveries, and `keep_tombstones`.** An unpinned tombstone must not go while a repeat would be pinned. `Pins.At` sees to that after a rebuild, and after a move each tombstone's time begins again.
- **Discards.** They give way to a crowded disk as other deleted mail does. A stranger can so shorten the reach of `undelete`, as by spam that is expunged from Junk.
- **A machine lost with its witness.** The survivor knows of nothing that was taken in an outage, which is a stated limit. If the link ends while it holds notices of changes that have not come, it does know, and forgets that with the link.
  Not built: it needs a record on disk, and a rule for when a stand-in has made it good.
- **The false alarm** lasts for a sync, or three leases on a busy side, and errs the safe way.
- **A new manifest on a full disk** waits for room, as any write to the old one does. It needs room for a list of all tables at once.

## The changed checks
| check | judgement |
| --- | --- |
| `deletedWhileAway` | **Tightened.** It excused the loss of any returned message of which each side had a deletion, even if both had only moved it out, or it was back in another folder. Now one must have expunged it, and it must be able to be where it left. |
| `TestARepeatThatOnlyTheDatesTellWaitsInQuarantine` | **Tightened.** It allowed two messages where the users had kept one. It wants the exact number. |
| `take` | Stricter: a recall by a worker, or to another folder, now fails. |
| `Misnamed`'s exemption | Sound. It covers only a delivery's own identity, in the folder that its fact names. |
| `movedAlike` | It allows either outcome, as the judge can't know what had crossed. The act `moveAlike` wants the exact one, and a mutation each way is caught. |
| The forced prune | Sound. It is skipped only where a server would not prune. |
| `TestNeitherAWrongClockNorAnOutage...` | As strict: it wants exactly one in quarantine, and only where the dates say so. |
| `--drop-changes`, in tests and in `test/check` | As strict: that is what `admit` did. |
| The forgotten outage; `old_bin_test`; the scenarios that wait 8 days | Only their premise is restored, that a tombstone has gone. |
| K4's story | As strict: the count is exact, and has the discard on a link too. |
| `TestDeletingRestoredMailSpares...` | Its promise went to `--undo`, with the same check. |
| `sieve/broken_test`; `resume_test`; the erasure's test; O9's stories | As strict, or stricter. |
| `import_lost_disk_test` | It passes over only the word that the lost disk had changes, which is true there. |
| The witness's sector | Sound. It leaves out `Apart`, which this release only carries over from 1.2.0. |
| `settle` | It allows only the new alarm, which 1.2.0 never raised. |
| Tests of 1.0.0 and 1.1.0 as peers | Gone with the code that they tested. |
