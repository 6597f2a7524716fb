# The tests that changed with the fixes for 101206c's bugs

Checked by someone who wrote none of these changes, against 101206c, the review's original, or the test's first version.

| test | change | verdict |
| --- | --- | --- |
| `TestRotOnBothDisks...` | The bad backup comes after the restore, and must fail. `--check` finds one message lacking, where it found two. | As strict. A backup now finds rot itself, so the old order would not test the restore. The old demand, exit 0, was S6, whose tests cover rot that nobody has met yet. |
| `TestEachNamespace...` | The source gets new mail before the run that must follow a deletion. | That left the old run untested. **Tightened:** it is back, must fail, and must keep the folder. The change of behaviour is a cost of L1. |
| `core/clock`, "step leaves older mail alone" | The clocks now agree after that mail. | The old answer was the bug M1, but its story had gone. **Tightened:** it is back, with the exact new answer. |
| the tests marked `Bug M5`, the third case | Added. The review's two are unchanged. | It counted two messages, which one lost and one doubled would pass. **Tightened:** they must differ. |
| `TestAnAddressThatWasAddedWhileApart...` | It wants the commands refused, where it wanted a 451 from the other side. | Fair, as the old demand lives on in `...WrittenInWhileApart...`, which is expected to fail. The old command, an `add` with a password, was no longer tried apart. **Tightened:** it is. |
| `TestTheNewestBackupIsTheLastThatWasTaken` | It acknowledges the gap after both disks are restored. | As strict. It demands that the gap is reported, and then the same two messages. |

## The review's other files
Each was compared with its copy in the tree. None is missing. Beyond marks, imports and added tests, these differ:

| file | change | verdict |
| --- | --- | --- |
| `damage/withdraw_test.go` | The case of a replaced disk has moved to a test of its own. | As strict: the same story and checks, and it is not marked. |
| `moves/lost_disk_test.go` | A client opens the team's account, so that it crosses first. A message says more. | As strict. The story needed that order, and still checks that it came about. |
| `restore_test.go` | It also counts the keywords that come back. | Stricter. |
| `catchup/join_test.go`, `slowdisk/hung_test.go`, `slowdisk/hung_test.go` | Comments. | No effect. |
| `catchup/promotion_test.go` | A guard that passed on 101206c is marked as expected to fail. | Its checks are unchanged, but this is a regression: [the price of P3](../bugs/Y4-second-renumbering.md). |

The rigs and helpers that those files call were not compared.

## Checked afterwards
- `TestADeliveryIsOnBothDisksWhileThePeersBacklogCrosses` was replaced, as it held the peer up for longer than a delivery waits, and passed by a race. Read by somebody else: the workload and the lost disk are the same,
  the 500 ms case stays with a longer `peer.wait`, and the cases in which signals cross are stricter than the old one.
- Some 45 tests of `node` now skip under the race detector, which gives that package one thread. `make test` runs each of them without it, unchanged.

## Looser than at 101206c, and now tightened
Another reader found these, with no decision behind them. "File by file" has a second reading of the tightening.

| what | was | is | shown by |
| --- | --- | --- | --- |
| The judge, on a double that has vanished | Any deletion of the kept copy excused it. | A side must have dropped it, knowing of no move of either copy, nor of that deletion. It must stay if the deleting side showed both. | `TestTheJudgeOnDoublesAndMarks`, and three mutations named "no drop ...". |
| The judge, on a double's flags | Any write on the double excused the survivor's flag. | Only one from before the drop, which no change of either copy has knowingly replaced. | That test, and the mutation "a double leaving only its last flags". |
| The judge, on a rescued double | It failed a double that was moved while the peer dropped it. | A drop counts as a deletion, and the rescue is demanded. | That test, and the new act `doubles`. |
| Both checkers, on `\Deleted` cleared and set again across a MOVE | Either outcome. | The mover's mark stays, as at 101206c. Either is allowed only if the removal may have crossed in between, which is [M4](../bugs/M4-undeletion-undone.md)'s rule. | That test, and two tales in `lab/history`, one of which the old checker fails. |
| Tombstones that last after a lost disk | Any that the server had marked, and some were counted twice. | Only those whose deletion the lost disk may have lacked, their rescued copies, and what a disk from before a gap may hold. | The mutation "keeping only the tombstones that a lost disk lacked". Pinning every rescued copy is too rare for 2,000 seeds to show. |
| `TestPowerLossAtEverySyncOfARecovery` | All tables were missing. | Also just one, which is live. | Each story demands a recovery. |
| `ready_test.go` | One peer with a problem was tried. | `TestASideYieldsOnlyToOneThatServesAndStays` is back, with every hindrance. | Only it fails if a side yields to a peer that has a problem and is ahead. |

The stricter checks found no fault in the old acts. Reading for them, and the new act, found [E3](../bugs/E3-drop-of-the-last-copy.md).
Its fix needs one new allowance: a double may be rescued if its drop crossed the other copy's deletion, and a move or a twin could have made a side show both.

## Since f42ad72
- N2's model is now `busyHosts`, with the same sizes and limit in the test that is expected to fail. As strict.
- R9's flood (`r9Flood`) also demands each answer within 3 s, and N10's long burst has lost its mark. Stricter.
- `TestAFloodIsNotSlowedBesideASlowDisk` came to slow only the bodies' syncs, and then passed even if every link counted as full. Looser, and tightened: the metadata lags too, and it fails so.
- Two new tests of Z12 came to slow only the bodies' syncs as well. Their reads are as slow as before, and they still demand that the link lasts.
- `moveHalfWay` (B5) demands `ErrUnconfirmed` as well as `ErrMoved`. Stricter: it fails with the fix taken out.
- The mutation "no COPY between two numbers" has moved with its rule, to `hidden.go`. As strict: its test fails with it.
- `offerToStaleSide` (K4) calls a new `offerTo` with the same side, text and addresses. No effect.
- `TestPreparedAnswersAreThoseOfOneMessageAtATime` failed about one run in four with six threads on a loaded machine: a helper that finds no spare core leaves its messages to the session, as it should.
  The one server whose reads are counted now always has a spare core. Its checks are unchanged.
- `TestAFullWitnessFitsInASector` (K9) fills the two new fields, in place of the hashes that have left the sector. As strict: every coded field is set, and the limit is the same.
- `TestNoneOfManyUIDs...` has 99 withdrawals in place of 21, and it and `TestALogAndAnOutbox...` have lost their marks as known bugs. Stricter.
- Two tests of O9's revived mail lost their marks, and have them back, as that cure lost mail and was undone. A third came with it and is now marked. Its test in `merge` went with the code.
- The judge's `unfinished` (K2): the excuse is gone, and nothing takes its place. Stricter.
- `TestAReplacedMachineOnlyHandsOverItsMail` (O1) waits for `handed_over` in place of `replaced`. As strict: its next line still demands both "was replaced" and "switch it off".
- Three tests of K2, O1 and L13 have lost their marks as known bugs, and are otherwise the same. Stricter.
- `expire_test.go` (node, M1): the same counts on the same days, but it no longer restarted the servers between them. Looser, and tightened: it does again. No test failed if the clocks' doubts or gaps were not saved; two new ones do. Its tests skip the race detector, and `make test` runs them without it.
- `core/clock` (M1): "both are restarted" had demanded that an outage of both sides counts, which is the bug. With its three new cases it is as strict, and so is `TestTheRecordIsBounded`.
- The scripted source of `reimport_doubt_test.go` can now have more folders, and another date. Its answers in the older tests are the same.

- `test/check`'s count of links: sound. It may now excuse more new UIDs, but each link that it adds breaks D25 unless a fault explains it. D9 was blind before and after, to new or moved mail in a round with a break.
  That is tightened, and `-doctor` has a lie that the old judge missed in three records of three.
- the tests marked `Bug N9` in `node` lost only its mark, and skips under the race detector. Without drafts it fails in 10 runs of 13. It cuts only after the leader's answer, so the cuts in mid-draft are `protocol`'s.
- `TestSeeds` demands one more kind of event, and the simulator has drafts in three seeds of four: stricter.
- `TestAnUpgradeFromTheLastRelease` was wrong to count a rescue as a renumbering, and failed once in 41 runs. The report now counts rescues apart, and `TestARescueIsCountedApartFromARenumbering` shows how narrowly.
  No other test that limits that count moves mail.

- `TestARestoredDirectoryHasNoOutdatedCopyServed`, `TestARemovalWithNoSealRestoresNoForgedPassword` and `TestANameAddedBetween...`: stricter. Only their marks have gone.
- `handoff_test.go` in `node`: stricter. Its gate has the new method, and the MOVE must end as unconfirmed too.

- The judge's `doubles.go`, read by somebody else. Its allowance for a rescued double was too wide: it never asked whether the deleting side already knew of the drop, so it could hide a revival.
  It asks now, and `TestTheJudgeOnDoublesAndMarks` has two such stories. It still allows any twin's double whose drop crossed the deletion, which is E3's recorded cost. It excuses no loss, and only one copy.
- The judge's `allowedFlag`, `mayInherit` and `rightlyDropped`, the simulator's `mayKeep`, and `history`'s `doubtMarks` and `flagValues`: stricter, by reading. `Rescued` changes a count, and none of that checker's verdicts.
- The simulator now also demands that no omission is left on a pair that has lost no disk. E2's test of a copy has lost its mark, and checks more. Somebody else has read both, and the narrower allowance: each only adds a condition, so all three are stricter.
- Read by somebody else: `expire_test.go`'s restarts between days, and the scripted source's new folders. As strict. `TestUIDValidities...` has gained a case.

## File by file, since f42ad72
Read by somebody who wrote none of it, and took none of the verdicts above on trust: each file in which a line was changed or removed, each line added inside an older test,
and each commit that changed a test which was itself new. The last section has a second reading of what is marked **tightened** here.

| file | verdict |
| --- | --- |
| `cmd/twinbox/account_apart_test.go` | Stricter: a mark has gone. |
| `cmd/twinbox/machine_test.go` | As strict: it waits for `handed_over`, and demands the same words. |
| `core/clock/clock_test.go` | As strict. The answer for an outage of both sides has changed with [M1](../bugs/M1-clock-behind-autoexpunge.md), and is exact. |
| `core/merge/inherit_test.go` | Stricter: two marks have gone. |
| `core/merge/crossing_test.go` | It came and went with the cure of O9 that was undone. |
| `core/protocol/rig_test.go` | No effect: drafts are off in the older tests. |
| `core/protocol/withdrawals_test.go` | As strict: the same limit, for the fields that the sector now has. |
| `fleet/directory/names_test.go` | Stricter: two marks have gone. |
| `frontend/imap/pair_test.go` | No effect: it passes the pool that the server would have made. |
| `frontend/imap/prepare_test.go` | As strict on answers, which three servers still give with the default cores. That all is prepared is now demanded only with cores to spare: it was never true otherwise, and is a matter of speed. |
| `lab/history/moves.go` | Stricter on `\Deleted`. But a deletion could count as the rescuer of a move into its own folder, which rescues nothing. **Tightened**, with a story that failed before. |
| `lab/history/renumbering.go`, `report.go` | No verdict has changed. The upgrade test, which alone limits the count, now lets one new UID pass for each deletion that may have crossed the move, while that deletion may be arriving. A rescue must have that UID. |
| `internal/lab/sim/replay_test.go`, `sim_test.go`, `mutation_test.go` | Stricter. Each mutation still finds its line. Two new ones were taken out again; none of f42ad72's was. |
| `lab/sim/converge.go` | Stricter. `mayKeep` excuses only tombstones that were excused before. The check of omissions is new; after a lost disk it only checks their count. |
| `lab/sim/server.go`, `twins.go`, `world.go`, `run.go`, `faults.go` | The old acts draw the same numbers. Three seeds of four have drafts, and the new act comes last. |
| `lab/sim/judge/facts.go`, `judge.go`, `moves.go` | Stricter, but that a drop may cause a rescue, as a deletion may. **Tightened** on lost deletions: see below. |
| `lab/sim/judge/doubles.go` | It needs a drop, where any vanishing would do. Two allowances are new, each with a decision behind it: a double in one folder ([K5](../bugs/K5-copies-by-rank.md)), and the rescue of [E3](../bugs/E3-drop-of-the-last-copy.md), which needs a drop and a deletion that crossed. |
| `test/stories/damage/withdraw_test.go`, `link/narrow_test.go`, `catchup/promotion_test.go`, `damage/recovery_faults_test.go` | Stricter: the marks have gone, and K9's has 99 withdrawals. |
| `test/stories/link/busy_host_test.go` | As strict: the same sizes, delay and limit. |
| `test/stories/link/flood_test.go` | Stricter: the same flood, whose answers must now be prompt. |
| `test/stories/slowdisk/hung_test.go` | The older tests are the same. Two new ones no longer slow the metadata's syncs, and still fail if a queue counts as a hang. |
| `test/stories/mail/expire_test.go` | **It was looser.** Its days last 20 s, which is fair, as servers must now run to count them. But an outage no longer counts, and the stories' outages kept the mail by themselves: they passed with no doubt heeded, and no test failed if a replaced machine's doubts were ignored. **Tightened:** the pair runs through those days, and each of the two faults now fails a test. |
| `test/stories/rebuild/late_test.go`, `gap_test.go` (O9) | The two tests that are marked again are as at f42ad72. They and the two newer ones fail only for the mail that has come back. The guards against a loss are not marked. |
| `test/stories/moves/handoff_test.go`, `metadata_test.go` | Stricter: one more error is demanded, and one more story is told. |
| `test/stories/mail/stale_script_test.go` | No effect. |
| `test/stories/sessions/session_model_test.go` (new) | It gives a seed up if an answer leaves the outcome open, and the seed then shows as passed: 4 of 160. A BAD did that too. **Tightened:** that fails. |
| `store/witness_linux_test.go` (new) | Its tests skip where they may not mount a tmpfs, even in CI. |
| `test/check/judge.go`, `run.go`, `README.md` | Links that status missed now count as breaks, and each excuses a new UID. That is the promise, and D25 wants a fault for each. Beside a side that is down, slow or stalled, any number may end. |
| `test/check/judge_mail.go`, `doctor.go` | Stricter: `judgeLasting` only adds demands. Both new lies were caught in a fresh record. |
| `test/clients/reimport_doubt_test.go` | Stricter: a mark has moved to a harder story. The scripted source answers the older tests as before. |
| `test/fleet/directory_copy_test.go` | Stricter: the same story, and three more. |
| `test/moves/restored_test.go` | Stricter: a mark has gone. |

Four older tests of `node` (N9's, and three in `expire_test.go`) now skip the race detector, as many new ones do. `make test` runs them all without it. Each new mark of a known bug is on a new test.

### A deletion that was lost with its disk
The simulator's judge let any deletion excuse a missing message. That could rightly be narrowed, and has been: a deletion excuses nothing if its disk was lost before any tombstone of that message was sent,
and no disk with the deletion has turned up since. If a disk holds the message, it must then be shown. That happens some 30 times in 1,000 seeds, and `TestTheJudgeOnDoublesAndMarks` has three such stories.
It is still excused if the tombstone was sent and may not have arrived, as the judge can't tell, or if the peer carried the deletion out. A rescued copy, and the copy for which a double was dropped, still count as accounted for by any deletion.
40,000 seeds from 590000001 pass. With the omissions taken out 12,000 pass too, so E2's lost mail is still shown only by `merge`'s tests.

### The tightenings, read by somebody else
- `expire_test.go`: stricter. The expected counts are the same, and the mail can no longer be kept by an outage alone. Its faults were not put in again.
- `history`'s `rescuers`: stricter. It only takes rescuers away.
- `TestSessionsAreToldTheTruth`: stricter. A BAD is never due, as the model learns every UID before it names one, and sends a command with sequence numbers alone.
- The simulator's judge: stricter, as `mayBeDeleted` needs a deletion, which was the whole excuse before. Every tombstone that is sent or inherited is noted. The seeds were not run again.
- `TestAFloodIsNotSlowedBesideASlowDisk`: stricter. The flood, the limit and the bodies' delay are the same, and the witness is late too.
- The three tests of `node` were repeated on a loaded machine, and none failed.

## Since 2fa5c33
- `Test...HeldUpForLong` and `TestAFloodThatThePeerHasYetToRead...`, with `NoDetours`: as strict, but they tested a server that nobody runs. The switch is gone. With the same times and demands, the first now has a round trip of 450 ms, and the second a hold-up that lets a byte a second through. No byte took a detour in 30 runs of each. Nobody else has read that change.
- The other tests that hold a stream up do so for 2.5 s at most. A detour takes at least 2 s, which is still twice the wait that R1's and P5's are about.
- `internal/fleet/directory/portion_test.go`, as changed in 2fa5c33 itself: as strict. Its two older tests have the same times and demands, and pass their one removal as the newest, as the server would. The third only adds.
- `cmd/twinbox/console_test.go`, as changed in 3bb6e08: as strict. Only the clean-up changed, which asserted nothing before either. The interrupt now comes from the test's context, ahead of the wait.
- `TestFreeKnowsAPortThatIsInUse`: as strict. Only the choice of port changed, and all four forms must still be free and then in use. The port is unreserved for a moment between two listens, but the kernel picks among some 28,000.
- `TestAResetJustAfterAStartOnALongLink`: stricter. It has only lost its mark of a known bug.
- `TestAnImportWithNoHistory...`: its demand is the same, and it has lost its mark. It now takes the server's two steps itself, so it would pass if no server took them. `TestAJoiningPairTakes...` has real processes, and fails then.
- `cancelBesideAPartner`: as strict. Its older callers stop the same two servers and demand the same, and `TestACancelReaches...` still fails if a frozen partner is passed over.
- `internal/storage/body/wrong_bytes_test.go`: as strict. Its helper takes the kind of call, and the older tests pass the one that it had.
- `internal/storage/store/checkpoint_test.go`: stricter. The mark has gone, and the same fault has moved into a helper. The tests of G3 to G9, S1 and J8, and two of T2's, were seen to fail without their fixes.
- `sim/judge/rights.go` (E6): looser, as the fix needs: a grant in an heir may be missing if it crossed a revocation of that right, for that guest, in the folder before. It excuses no right that is held. It takes the heir from the server's log,
  and so also excused two cases that the server must not revoke: a merge that was taken back, and the peer's namesake of a renamed folder. **Tightened:** it excuses no revocation whose side knew that its folder was back, renamed or a namesake
  (`TestARevocationInAFolderThatIsKnownToStand...`; 18,000 seeds pass). It still goes by the server's facts, and still excuses a revocation that came before that knowledge, which the server may repeat.
  With either of the server's two guards taken out, 5,000 seeds pass all the same. `merge`'s `TestARevocationLeavesThePeersRenamedNamesakeAlone` and the new `TestARevocationDoesNotFollowAMergeThatIsTakenBack` are what holds them.
- `sim/sharing.go`, `sharedTwins` (new): it looked for the guest in the heir that the server named, so it passed if that named none. **Tightened:** it looks in the folder of that name.
  Read by another: sound. It fails if a merge names no heir, or repeats nothing. It demands that only of a merge, and only in its first round; `merge`'s tests hold the RENAME.
- `sim/machines.go`, `inherit`: as strict. It still hands over the whole log in one part, now with the lines that `Outbox` adds. The real one sends 64 at a time, which only `merge`'s tests try.
- `merge/inherit_test.go`, `sim/sim_test.go`: stricter. A mark has gone, and two more acts must have been played.
- `TestAFullWitnessFitsInASector`: stricter. The limit is the same, and the two new fields are at their largest.
- The simulator's `clearWitnesses`: as strict. It calls the rule that the server does, under the same condition.
- The simulator's `declareWrongly`: **was looser, now tightened.** Its new last step counted as the loss of both disks, which excused the steps before it too, and in half the runs everything. Those are now judged first.
  The cause was older: a rebuild counted as over only if the sides had by chance made equally many links. It is now noticed in every run, so fewer losses count as double ones.
- `TestANewMachineWithAnOldFile...` and `...ThatWasResumed...`, changed by Q7's attack and not yet read by another: the first demanded a 451. Both now demand that the mail is taken, can be exported, and is never the renamed account's.
  `Test...IsLogged` takes either side's log, and now demands a warning in status too; `...GoesToNoLaterOne` waits for that warning.
- L1's open test, now `...HasAYoungerOneDestroysNothing`: **it demands something else.** The folder may now leave the account, with exit 0. No import could meet the old demand and `TestMbsyncDownloadsNothingAgainAfterAnImport`, as both sources answer alike. It adds that the folder stays if it can't be saved, and that bytes, flags and dates come back.
- `TestAnAccountThatIsNeverIdleIsImportedInto`: stricter. The load and the 3 s are the same, for three real batches in place of one empty rule, and all that clients saw is checked. It calls `Import`, as an import now does.
- `HOME` in test/clients and test/check, and the scripted source's new fields: as strict. With none of those set, the source answers as before.
- `TestTwoMovesAtOnceLoseNothing...` (H7): stricter. It allowed two messages where one move was to another account, and now allows one. It fails without the fix.
- `TestTwoMovesAtOnce...`: stricter. It has only lost its mark, and fails without the fix. The mark has gone to a new test, of sides that are apart.
- `test/check`, D9 and `mayHide` for damaged bodies: stricter. Any damage in a round used to excuse every message. Now only those that it hit are, and for D9 only if the peer may have been away. `lastsUntil`'s new exception lies within the old one.
- `test/check`, `judgeBatches`: its new skip did not depend on an operator. It now needs a `mail expunge` that broke off in that round, so without `-operator` the rule is as it was.
- `test/check`, a rename's 2 s: part of a new check, which only `-operator` makes. The documents promise that the sessions end, and name no time.
- `test/check`, the rest: `atRisk` excuses less, and `sees` differs only for backups. The default faults now include `blocked-log` and `restored`, so a seed plays other rounds than it did.

### A last reading, since 2fa5c33
By somebody who wrote none of the changes: each file that lost or changed a line, and the later changes to the new tests. No CI file or scenario has changed, and no older test has gained a skip or a mark.
One test's name has gone, which is L1's above. What is marked **tightened** here only adds checks, and has had no second reader.

| file | verdict |
| --- | --- |
| `test/stories/mail/retry_test.go` | The same times and demand. `...HeldUpForLong` fails if tombstones expire while apart, or with neither the lingering nor `AwaitRead`. But `AwaitRead` hid the lingering from all of K11's tests, and the short link was no longer tried. **Tightened:** a new test fails without the lingering, and the old story is back as `...TookADetour`. |
| `test/stories/link/flood_test.go`, `wire_test.go` | As strict. `...YetToRead...` has the same load and limits, and fails without `slowFlood`, or if a late report doesn't count. Only it and one of K11's let bytes drip. The review's test has lost its mark. |
| `test/stories/rebuild/replaced_test.go` (new) | **It was looser:** three stories came to compare the sides only while linked, in a commit that didn't say so. **Tightened:** linked, and then apart. |
| `cmd/twinbox/resume_test.go` (new) | A case that passed is marked, as its cure was undone, and it had pushed out the open case in which both sides declare. **Tightened:** that is back. |
| `test/moves/restored_directory_test.go` (new) | Fair. `...OfAFailedFreeze...` now waits for the new pair to hear of the freeze, and what that leaves out has a marked test. Its old story, with no wait, passed 15 runs of 15. `stallOnceCopied` has the same steps. |
| `test/moves/lost_disks_test.go` (new), `test/stories/link/silence_test.go`, `link/reset_test.go`, `merge/inherit_test.go`, `internal/storage/store/checkpoint_test.go` | Stricter: marks have gone, and the stories are the same. |
| `fleet/taken_test.go` (new) | `removeBob` has the same steps, but Bob's hash is salted. The three older tests pass with the plain one too. The newest fails with it, which is the limit that [F2](../bugs/F2-keys-after-joining-a-fleet.md) records. |
| `cmd/twinbox/account_key_test.go`, `account_lost_test.go`, `account_erase_test.go` (new) | Q7's demand a 250 where one demanded a 451, and the sides now meet only after the operator's steps. The renamed account must still have only its own mail, and that is checked more often. Q11's log may be either side's, and a warning is demanded too. Q6's lost a comment. |
| `test/clients/import_lost_disk_test.go`, `import_lost_disk_test.go`, `import_source_test.go` (new) | As strict: the same stories, split into functions. J16's list was sorted twice. |
| `clients/reimport_doubt_test.go` | L1's open test demands something else, as said above: the folder may go if it was saved. The rest is as strict. |
| `directory/names_test.go`, `test/stories/slowdisk/lead_test.go`, `test/moves/partners_test.go`, `clients/import_test.go`, `listen/free_test.go`, `internal/storage/body/wrong_bytes_test.go`, `protocol/withdrawals_test.go` | The verdicts above hold. |
| `test/stories/rebuild/late_test.go`; `internal/replication/peer/stuck_test.go` (new) | A comment; a peer with no detours in place of an older one, with one more demand. |
| `sim/judge/rights.go`, `views.go` | Looser than at 2fa5c33, for E6 alone, as said above. The later change only narrows that. |
| `sim/faults.go`, `machines.go`, `run.go`, `sharing.go`, `sim_test.go`, `mutation_test.go` | Stricter. New acts come last, but `declareWrongly` is longer, so the acts after it draw other numbers. No pinned seed has that act. |
| `internal/lab/sim/replay_test.go` | The seeds are the same. But E4's, and the first of E1's, pass without their fixes, as they did at 2fa5c33. E1's second seed and `merge`'s tests of both still fail so. |
| `test/check` | The verdicts above hold. `doctor.go` tells the old lies as before, and only the new clients' sessions are `quiet`. |
| `test/stories/moves/handoff_test.go` (new) | Stricter, by reading: one message where two were allowed, and the same story without its mark. The mark is on a new test, of sides that are apart. |
| `packaging/frozen-commit` | The upgrade test has the same steps, but now starts from a build of 93975be, where it started from the tree itself. So it needs git and that commit. It tries neither 101206c nor 2fa5c33. |

## Since 90f9672
By somebody who wrote none of the changes: each test, scenario and helper that lost or changed a line, commit by commit. Where a story was replaced, the old one was run against the fix.
No checker, seed or CI file has changed. What is marked **tightened** only brings back an old story, and has had no second reader.

| test | verdict |
| --- | --- |
| `Test...FailedUnseen` | The new story is the true one for its name, and fails without the new seal. But **it was looser:** the old story still fails, in 3 runs of 3, and had gone with its known issue. **Tightened:** it is back as `...TakenUnseen`, expected to fail. |
| `TestASideWhoseFileIsOverwritten...` | It demands more, of three files. But **it was looser:** it now has a listing before the new id, and the old story, with none, still fails. **Tightened:** that is back, expected to fail. |
| `Test...WhoseOldPairWasRolledBack` | Stricter. The old story is its first case. The new pair must now keep the copy, where either might, and the directory's witness can't help. All three cases fail without the fix. |
| the tests marked `Bug G8` (`ledger`) | As strict. The old story fails, but its message had no time of arrival, which every build gives. The new ones demand the exact second, and all four fail without the fix. |
| `TestASideSaysThatItsRemovalHasGivenWay...`, the tests marked `Bug Q30` | As strict. The first went with Q30's fix, and came back unchanged when that was undone. All 14 stories of the second are kept, and eight are now expected to fail. |
| `merge/testdata`, four files | As strict. Only UIDVALIDITYs differ (V3), and each still rises. The three stories of a witness's highest UIDVALIDITY still fail if `resume` or the hello ignores that. |
| the tests marked `Bug J18`, `Bug B15` (new) | A case of each passed and is now marked, as its cure did harm. Each has a known issue. B15's case of an imported UIDL has gone; it was marked, and has the same cause. |
| `TestAnAccountThatWasRestored...` | As strict. It takes the new field out of the line, and so still tries the salted hash. The next test has the field. |
| `TestMailThatWasRestoredTwice...` | As strict. The copy now has its UIDL, as one from a backup does. |
| The tests of Q7, `import_lost_disk_test.go`, F2's other test | Stricter: marks have gone, and the stories are the same. |
| `servesOutdated`, `seal_test.go`, `lab/sink` | As strict. The record that is put back also loses the fields that were written since; a new argument; the sink offers SMTPUTF8, and keeps MAIL's parameters. T6's `editLedger` and `cancelEnds` have the steps that they replace. |
| `TestManyCopies...` (new) | Its batch is smaller, but it has more copies, and the same 30 s. It still fails without the fix. |
| `TestDataFilesArePrivate...` | As strict. It starts the peer before the backup, as J22 needs, and checks the same modes. |
| 5e28d13 (K11, G5, Q8) | Stricter, by reading: it only adds tests and checks. |
