# A test of the fixes to the stand-in, the jumps of UIDs, and the hand-over of last copies

A model that wrote none of the fixes read those from b65d9ff1 to 2b93fdcb, and tried them on real processes, on a busy machine.

## Finds
| id | rank | what | does 1.3.0 have it? | at 2b93fdcb |
| --- | --- | --- | --- | --- |
| BV2 | 1 | A side with a copied witness and no peer refuses CREATE and RENAME, and misfiles `fileinto :create`. By reading, so did one that was off for hours. | No | Fixed; 2 of 2 hold |
| BV1 | 2 | A machine that is restored from files uses a UID again by a RENAME. | Yes | Fixed; 1 of 1 holds |
| BV3 | 2 | A stand-in that was frozen or briefly cut off when it was given up is never read, and status says OK. | By reading, yes | Fixed; 2 of 2 hold. **Left:** the same loss after a change of keys, with status OK. |
| BV4 | 3 | A host that was lost under 1.3.0 gets no new key, and can't hand over. Status warns. | Yes, as FH17 | Open; last run at 7e5ba04a |
| BV5 | check | Four tests were overwritten, and one assertion was dropped. | | The tests are back. The assertion is not. |

## What held
| tried | count |
| --- | --- |
| The scripts of K168, GK4, FH1, FH3, FH17, LG6, LG12, LG16, LG17, LX5, LX11, K282, XS4, PB6 and PB8 | 15 of 15, once each |
| Load, with cuts, kills, pauses and copied witnesses. A checker of its own looked for a reused UID, lost or doubled mail, and sides that differ. | 3 runs, 8,510 acknowledged messages |
| The same with old disks, lost disks, lost machines, and former machines that lend their folders | 4 runs, 15,639 messages, 53 losses |
| A copied witness beside a live peer, under load, costs no UIDVALIDITY | 12 starts |
| A COPY or MOVE beyond the stand-in's share outlasts a lost disk or machine: originals deleted on either side, a shared folder, 9 MB bodies, a survivor on 1.3.0 | 8 of 8 |
| A raise and a lost machine during an upgrade, with sides and stand-in mixed, and a stand-in that 1.3.0 has written. UIDVALIDITY stayed, new UIDs were above the old, and a service of 1.3.0 counted no error. | 5 of 5 |
| A lent folder: after a retry and a deletion, a later password and an erasure; from a drill's clone; written by 1.3.0, and lent once the survivor is upgraded | 4 of 4 |
| A stand-in that only the lost side lists, in 6 arrangements, is critical. One that both list is not. `admit` brought all in the 3 in which it was run. | 7 of 7 |
| On hosts: a disk that is mounted again after the loan; two changes of keys, before it and around it; a stale stand-in after both sides were drained or lost; a fleet of 1.3.0 that is upgraded with an unread folder; FH3 with another cluster's number; a host that changes its site | 9 of 9 |

GK6, US9, US3, MX3, MX4, RD5 and FR7 were read, and their scripts not run. FR3 is still open.

## The changed checks
| check | verdict |
| --- | --- |
| protocol/absence_test.go | **Four tests were deleted** (BV5). Since restored. |
| `TestALostStandInIsNotWaitedFor…` | **Loosened:** it no longer wants the warning, which the code gives again. No test has that. |
| `TestAReplacedMachineWhoseDiskHasDied…` | Follows LG16's fix, and is stricter. |
| test/layout, the guard | Stricter by `PeerWrittenOff`. `Outbid` is new among the reversible. |
| sim/judge: excuses end at rest (excuse.go, views.go, cache.go, client.go) | Stricter. |
| sim: `dated`, `noteRescued`, `exhaust`, attempts that must end alike | Stricter. |
| sim: `expectSame` | A wide excuse has gone, and a narrow one for outbid folders has come. That follows docs/imap.md. |
| sim/limp.go | Looser: a reader may wait 1.5 s more while the slow side's mark is live. It follows limit 4. |
| sim/spares.go, `likeAClone`; seats_acts.go, `writeOff` | Looser, each within a stated limit (3 and 5). |
| sim/judge/doubles.go, `filedApart` and `leaves`; `Disowned` marks changes as lost | Looser, a little. They look right, but I traced no seed for them. |
| sim/rehearse.go | Looser: it ignores the stamp of a revoked right. No client sees that. |
| sim/informed.go | Looser, rightly: a notice counts only for the process that sent it. |
| sim/tight.go, `raises` | The set-up now waits up to a minute for the link. The assertions are the same. |
| sim: mutations, filters.go, seats_test.go; lab/hosts | Follow the code. Two mutations are new, and so is SD7's expected failure. |
| healsim: `declared`, elections that renew "back" | Stricter. |
| history/silence.go; chaos, `Hung` | Stricter. |
| test/check: `unwarned`, `cutShort` | Stricter. With `-busy`, any request of 50 ms still excuses a delivery that is not yet seen. |

## Pages that claim more, or less
- The required steps of 1.4.0 did not say that an etcd without TLS or roles is now refused, which 1.3.0 took with a warning. They do now.
- deploy-a-fleet.md says that a `lost` host gets the new keys. That is not so for one that was lost before the upgrade (BV4).
- `host lost` says that a host which comes back hands over the mail that only it has. A stand-in doesn't, after a change of keys, and `rotate-keys` doesn't warn of that.

## Leads
- **An hour's absence was never played,** as no clock could be moved. It counts from the last sync, so by reading a side that was idle and apart for an hour, and is then killed, may pass for absent.
- Two restores of one copy get UIDVALIDITYs that differ by the skip alone: one step in three minutes for a week-old copy, and none after 97 days. Each starts its folders from UID 1.
- Sealed raises are not merged, so a stand-in that stores petitions but answers late could use up the 2,048 places. One folder took 5 for 102,000 messages.
- MX3's `onlyOurs` also holds for mail that had crossed, but whose receipt was lost at the cut.
- One folder is borrowed at a time, and a stream that is kept for the operator holds the place. A last stand-in that stays for a silent former machine likewise keeps a second keeper unread. Both warn on hosts.
- A former side that fails for a passing reason becomes a lender, and is not tried again while its stream is kept, unless the agent restarts.
- On Btrfs, a crash between remaking the witness and its first write would make it pass for a copy.
