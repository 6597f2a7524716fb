# The promises, after the second fixes

Checked against [the frozen list](PROMISES.md) by someone who wrote none of those fixes, with every node as its own process on one machine.
**No run lost, doubled or revived mail beyond the documents' limits, or gave a wrong answer.** Three known bugs still break promises: R11, R8 and N1.
One small new one, [Q5](../bugs/Q5-a-cancel-left-a-partner-waiting.md), was fixed by the checker, and nobody else has attacked that fix.

Fixes were still arriving, so each run names its commit. The 32 cores were shared, with a load average of 28 to 119, so a wait that held or broke says less than it would on a quiet machine.
Data was on a tmpfs, or on ext4 on a loop device over it. Every run is below, and no seed was run twice.

## The recorder: 17 runs
*Frozen* is the checker as it was at 101206c, and *tree* is `test/check` at that commit. *Fast* is `-lease 400ms -pace 10ms -accounts 2`, and *bulk* is `-lease 500ms -accounts 1 -bulk`.
Runs took 1.5 to 5.5 minutes. Only 620 and 621 were long enough to play all 29 faults.

| seed | checker | commit | load and faults | result |
| --- | --- | --- | --- | --- |
| 601, 602 | frozen, tree | c05647f | `all` | held |
| 606 | frozen | c05647f | fast; `withdraw,flap,slow-join` | held |
| 607 | tree | c05647f | bulk; `withdraw,slow-join`, cuts and kills | **D25** (6) |
| 608 | tree | c05647f | 1 s lease; only lost, old and damaged disks and new machines | held |
| 614 | frozen | c05647f | as 607, with lost and damaged disks | held |
| 615 | tree | 9f04a11 | fast; `withdraw,flap,slow-join,reset` | **D25** (8) |
| 620 | frozen | bfa2b43 | `all` | **D16** (41) |
| 621 | tree | bfa2b43 | `all` | held |
| 630, 631 | tree, with small packets | bfa2b43, e8eb15c | bulk, fast; only `slow-join` | held |
| 635 | tree | e8eb15c | `withdraw,slow-join,starve`, cuts and silences | **D9** (1), **D16** (7) |
| 636 | frozen | e8eb15c | as 608, with `withdraw` | held |
| 640 | tree | ed95e05 | `all` | held |
| 643 | frozen | ed95e05 | fast; `withdraw,flap,slow-join,old-disk` and kills | held |
| 650 | frozen | cc2f755 | `all` | **D16** (11) |
| 652 | tree | cc2f755 | bulk; `withdraw,full-disk,power,kill-linking,old-disk,metadata` | held |

- **D9 in 635** is [R11](../bugs/R11-three-uids.md): the message was acknowledged 3 ms before a silence, had a UID of its own on each side, and got a third.
- **D16 in 620, 635 and 650** is [R8](../bugs/R8-two-silences.md): all 59 waits, of 3.1 to 3.7 s, were in one `two-silences` round of each run.
- **D25 in 607 and 615** comes from the checker's relay, with these short leases. Each of those links ended in `slow-join`; in 607's log, for want of an answer to a heartbeat. The relay hands over up to 16 KiB at once, which at 0.5 Mbit/s is 262 ms with no byte.
  A server whose answers are late keeps the link only while bytes come every half lease: 250 or 200 ms here, and 1 s by default. With packets of 1,460 bytes and no other change (630, 631), no link ended in 30 rounds of `slow-join`.
  None ended with the default lease either. The relay in the tree was left as it is. The frozen checker doesn't judge these rounds.
- **`-doctor`:** the frozen one caught 23 lies of 23 in 601's record, and the tree's (e8eb15c) 25 of 25. In 602's record the tree's missed its lies for D9, both at c05647f and at bfa2b43.
  It falsifies only round 2, which there had damaged bodies, and **such a round excuses new UIDs for agreed mail**, whichever body was damaged.

## `twinlab chaos`: 9 runs, all held
| `--faults` | seeds and commits |
| --- | --- |
| `all --timing` | 603 (c05647f), 633 (e8eb15c; each fault once), 651 (cc2f755) |
| `all --timing --flood 200` | 604 (c05647f), 622 (bfa2b43; each fault once), 641 (ed95e05) |
| only lost, old and damaged disks and replaced machines | 610 (c05647f; `--flood 100`), 634 (e8eb15c; `--pace 30ms`), 642 (ed95e05; `--outage 3s`) |

The longest wait was 2.8 s. What it excuses is not nothing: in each run up to 40 filtered and 39 shared messages were only on a disk that was destroyed ([one disk]),
up to 4 were left in INBOX by an empty disk that lacked the script, as [sieve.md](../../docs/sieve.md#on-a-pair) says, and up to 164 redirects were repeated within D26's limits.
A tenth start, with a fault's name that doesn't exist, was only to list the names.

## `twinlab scenario`: 15 runs, each within its own limits
| commit | cases and seeds |
| --- | --- |
| c05647f | `restart` 605, `silence` 609, `size` 612, `backlog` 613 |
| bfa2b43 | `slow-disk` 616, `mbsync` 617, `list-status` 618, `size --of store` 623, `views` 624, `promotion` 625, `rebuild` 626, `backlog --mbit 10 --after partition` 627, `slow-disk --when power-cuts` 628 |
| e8eb15c | `slow-disk --when partition` 637, `returning` 638 |

**625 passed but broke B2 and D17**, as that case has no limit of 60 s: its 75,000 messages with long keywords took 81 s to be on both sides, and their owner waited 44 s. That is [N1](../bugs/N1-a-huge-promotion-misses-the-minute.md).
In 613 the owner of the large account waited 6.7 s for its own records ([behind]).

## A fleet: 4 runs
Two pairs, with [the last check's driver](after-the-first-fixes.md#a-fleet-7-runs), which is not in the tree: accounts and a group that shares a folder move without pause, with an alias, a script, cancels and faults. No disk is lost.

- **611 (c05647f) failed:** a cancel left a partner's move waiting ([Q5](../bugs/Q5-a-cancel-left-a-partner-waiting.md)). The driver stopped there, so that run's mail was not checked.
- 629 (bfa2b43), 632 (e8eb15c, which has the fix) and 644 (ed95e05, only kills) held: 364 moves, 70 faults, 6,680 filtered deliveries and 9,063 MOVEs between accounts.
  Nine redirects went twice. Each message had been delivered to both sides while they were apart, which D26 allows.

## Promise by promise
| promise | result |
| --- | --- |
| B1, B3-B10, B13, D1-D8, D10-D15, D18, D19, D21-D23, D30 | Held in every run. B13 only as to mail that reappears. |
| B2, D17 | **Broken** for a huge account (N1). Held otherwise. |
| B11, D9 | **Broken** once (R11). No cascade was seen; `bench hot` was not run. |
| D16 | **Broken** by two silences (R8). The p99 figures held in the scenarios. |
| D25 | Held with the default lease. See 607 and 615 for short ones. |
| D24, D26, D27, D31, D34 | Held as far as tested: quota usage; filing and redirects; moves between accounts and revocations; empty, old and replaced disks; moves between pairs, but for Q5. |
| B12, D20, D28 | Touched only: the scenarios' backlogs; clients that act by old UIDs; an alias that never bounced. |

These runs saw none of the README's other known issues, and most were not aimed at. They stand.

### Promises that no record here covers
These tests are in the tree, and CI runs them. For this page they were only looked up. [test/README.md](../../test/README.md) has more.

| promise | tests | attacked in | nobody has checked |
| --- | --- | --- | --- |
| D29 | `TestANewOwnerOfANameInheritsNothing`, `TestErasedMailStaysErased`, `TestARemovedAccountIsRestoredErasedAndSucceeded` | [names](attack-names.md), with real databases | A real restore of etcd; a late disk with an erased account was only read. F2 breaks it. |
| D32 | `TestABackupUnderLoadRestoresAServer`, `TestABackupThatBreaksOff...`, `TestARestoredBackupHandsOver...`, `TestDeletedMailComesBackAsNewMessages`, `TestAnEncryptedBackup` | [commands](attack-commands.md), [storage](attack-storage.md) | A power cut under a backup or a restore. E2 breaks it. |
| D33 | `TestMailSurvivesMovingInARestoreAndGoingBack`, `TestAnImportNeverGivesOneNumberToTwoMessages`, `TestDovecotReadsAnExport`, `TestAnUpgradeFromTheLastRelease` | [commands](attack-commands.md), [filters](attack-filters.md) | Folders above 12,000 messages; a source other than Dovecot. L1, K1 and X6 break it. |
| D35 | `TestAnOperatorSearchesMovesAndExpunges`, `TestAutoexpungeTakesOnlyWhatBothSidesFindDue`, `TestTheJunkHookHears...`, `TestInspectChangesNothing...` | [commands](attack-commands.md) | Autoexpunge after a move or an import; real processes with wrong clocks since M1's last fix. `inspect` was only read. |
| D36 | `TestStatusNeverMakesMailOnOneDiskYounger`, `TestAReturnedSideGetsNoClients...`, `TestTheMailLogTellsAMessagesStory`, `TestABlockedLogStopsNoMail`, `TestSIGHUPApplies...` | [commands](attack-commands.md) | The mail log against a record under faults; `/readyz` and the router beyond their tests. The recorder relies on status's "safe", and found nothing against it. |
| D37 | `TestEachPortLetsInTheSamePeople`, `TestAGuestWithoutRights...`, `TestTokensOfAnOpenIDProvider`, `TestMasterUsers` | [front ends](attack-front-ends.md) | Tokens were read (B10), not attacked with a real provider. |
| D38 | `TestGuessingAt...`, `TestAGuesserCannotTell...`, `TestGuessingThroughPostfixIsThrottled` | [front ends](attack-front-ends.md), once by hand | Guessing that is spread over a fleet. |
| D39 | `TestWorkStopsWhenTheClientHasGone`, `TestAStormOf...`, `TestLimits`, `twinlab bench bully` | [front ends](attack-front-ends.md), [filters](attack-filters.md) | The whole bully on a quiet machine, since these fixes. N3 breaks it. |
| D40 | `TestAnImpostorIsToldNothing`, `TestAPairOpensNoOtherPair`, `TestTheGuidesRoles`, `TestTheKeyIsRotatedWithNoBreak` | [front ends](attack-front-ends.md): only TLS 1.2 was tried, and the keys read | Impostors and rotation, beyond their own tests. |
| D41 | `TestTheAdminPortAsksForItsToken`, `TestAPageUnderAnotherNameGetsNothing`, `TestTheAuditLogSaysWhoDidWhat`, `TestLogsFilesAndOpenPagesGiveNothingAway` | [front ends](attack-front-ends.md) | The console and the audit log, beyond their own tests. |

**Not run:** the benchmarks, the simulator, 101206c for comparison, a fleet with lost disks, and the scenarios' other speeds. Nothing after cc2f755 was checked.

## Afterwards, by the authors
- **200,000 fresh seeds** of the simulator, from 610000001, pass on 636ef1b, with its judge as tightened.
- **The mutations:** all 73 rows of `TestMutations` are caught, the first 27 on bfa2b43 and the rest on a2c8015. The rare ones, and the other rules' figures, pass on a2c8015. They ran in parts, and not as one `make mutations`.
- **CI failed once in a test's clean-up:** the console's tests killed `twinbox up`, whose servers were still writing as their folders were removed. They now interrupt it, and wait.
- **CI also found a hang** that no run above had met: [V2](../bugs/V2-a-busy-account-never-moved.md), from a repair that came after cc2f755. Its fix, A2 and T1 to T5 were in no run of the recorder.
