# The tests that changed in the last round

Checked by someone who wrote none of these changes, against 101206c, the review's original, or the test's first version.

| test | change | verdict |
| --- | --- | --- |
| `TestRotOnBothDisks...` | The bad backup comes after the restore, and must fail. `--check` finds one message lacking, where it found two. | As strict. A backup now finds rot itself, so the old order would not test the restore. The old demand, exit 0, was S6, whose tests cover rot that nobody has met yet. |
| `TestBugF5EachNamespace...` | The source gets new mail before the run that must follow a deletion. | That left the old run untested. **Tightened:** it is back, must fail, and must keep the folder. The change of behaviour is a cost of L1. |
| `core/clock`, "step leaves older mail alone" | The clocks now agree after that mail. | The old answer was the bug M1, but its story had gone. **Tightened:** it is back, with the exact new answer. |
| `TestBugM5`, the third case | Added. The review's two are unchanged. | It counted two messages, which one lost and one doubled would pass. **Tightened:** they must differ. |
| `TestBugF14AnAddressThatWasAddedWhileApart...` | It wants the commands refused, where it wanted a 451 from the other side. | Fair, as the old demand lives on in `...WrittenInWhileApart...`, which is expected to fail. The old command, an `add` with a password, was no longer tried apart. **Tightened:** it is. |
| `TestBugO6...` | It acknowledges the gap after both disks are restored. | As strict. It demands that the gap is reported, and then the same two messages. |

## The review's other files
Each was compared with its copy in the tree. None is missing. Beyond marks, imports and added tests, these differ:

| file | change | verdict |
| --- | --- | --- |
| `bug_k9_test.go` | The case of a replaced disk has moved to a test of its own. | As strict: the same story and checks, and it is not marked. |
| `bug_u2_test.go` | A client opens the team's account, so that it crosses first. A message says more. | As strict. The story needed that order, and still checks that it came about. |
| `bug_l4_test.go` | It also counts the keywords that come back. | Stricter. |
| `bug_r1_test.go`, `bug_z8_test.go`, `bug_z12_test.go` | Comments. | No effect. |
| `bug_y4_test.go` | A guard that passed on 101206c is marked as expected to fail. | Its checks are unchanged, but this is a regression: [the price of P3](../bugs/Y4-second-renumbering.md). |

The rigs and helpers that those files call were not compared.

## Checked afterwards
- `TestADeliveryIsOnBothDisksWhileThePeersBacklogCrosses` was replaced, as it held the peer up for longer than a delivery waits, and passed by a race. Read by somebody else: the workload and the lost disk are the same,
  the 500 ms case stays with a longer `peer.wait`, and the cases in which signals cross are stricter than the old one.
- Some 45 tests of `node` now skip under the race detector, which gives that package one thread. `make test` runs each of them without it, unchanged.

## Looser than at 101206c, and now tightened
Another reader found these, with no decision behind them. Nobody else has read the tightening.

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
- `TestBugR9AFloodIsNotSlowedBesideASlowDisk` came to slow only the bodies' syncs, and then passed even if every link counted as full. Looser, and tightened: the metadata lags too, and it fails so.
- Two new tests of Z12 came to slow only the bodies' syncs as well. Their reads are as slow as before, and they still demand that the link lasts.
- `moveHalfWay` (B5) demands `ErrUnconfirmed` as well as `ErrMoved`. Stricter: it fails with the fix taken out.
- The mutation "no COPY between two numbers" has moved with its rule, to `hidden.go`. As strict: its test fails with it.
- `offerToStaleSide` (K4) calls a new `offerTo` with the same side, text and addresses. No effect.
- `TestPreparedAnswersAreThoseOfOneMessageAtATime` failed about one run in four with six threads on a loaded machine: a helper that finds no spare core leaves its messages to the session, as it should.
  The one server whose reads are counted now always has a spare core. Its checks are unchanged. Nobody else has read this.
- `TestAFullWitnessFitsInASector` (K9) fills the two new fields, in place of the hashes that have left the sector. As strict: every coded field is set, and the limit is the same.
- `TestBugK9NoneOfManyUIDs...` has 99 withdrawals in place of 21, and it and `TestBugS3ALogAndAnOutbox...` have lost their marks as known bugs. Stricter.
- Two tests of O9's revived mail lost their marks, and have them back, as that cure lost mail and was undone. A third came with it and is now marked. Its test in `merge` went with the code.
- The judge's `unfinished` (K2): the excuse is gone, and nothing takes its place. Stricter.
- `TestAReplacedMachineOnlyHandsOverItsMail` (O1) waits for `handed_over` in place of `replaced`. As strict: its next line still demands both "was replaced" and "switch it off".
- Three tests of K2, O1 and L13 have lost their marks as known bugs, and are otherwise the same. Stricter.
- `expire_test.go` (node, M1): the same counts on the same days, but it no longer restarted the servers between them. Looser, and tightened: it does again. No test failed if the clocks' doubts or gaps were not saved; two new ones do. Its tests skip the race detector, and `make test` runs them without it.
- `core/clock` (M1): "both are restarted" had demanded that an outage of both sides counts, which is the bug. With its three new cases it is as strict, and so is `TestTheRecordIsBounded`.
- The scripted source of `reimport_doubt_test.go` can now have more folders, and another date. Its answers in the older tests are the same.

- `test/check`'s count of links: sound. It may now excuse more new UIDs, but each link that it adds breaks D25 unless a fault explains it. D9 was blind before and after, to new or moved mail in a round with a break.
  That is tightened, and `-doctor` has a lie that the old judge missed in three records of three.
- `TestBugN9...` in `node` lost only its mark, and skips under the race detector. Without drafts it fails in 10 runs of 13. It cuts only after the leader's answer, so the cuts in mid-draft are `protocol`'s.
- `TestSeeds` demands one more kind of event, and the simulator has drafts in three seeds of four: stricter.
- `TestAnUpgradeFromTheLastRelease` was wrong to count a rescue as a renumbering, and failed once in 41 runs. The report now counts rescues apart, and `TestARescueIsCountedApartFromARenumbering` shows how narrowly.
  No other test that limits that count moves mail. Nobody else has read this change.

- `TestBugF12ARestoredDirectoryHasNoOutdatedCopyServed`, `TestBugF9ARemovalWithNoSealRestoresNoForgedPassword` and `TestBugF2ANameAddedBetween...`: stricter. Only their marks have gone.
- `handoff_test.go` in `node`: stricter. Its gate has the new method, and the MOVE must end as unconfirmed too.

- The judge's `doubles.go`, read by somebody else. Its allowance for a rescued double was too wide: it never asked whether the deleting side already knew of the drop, so it could hide a revival.
  It asks now, and `TestTheJudgeOnDoublesAndMarks` has two such stories. It still allows any twin's double whose drop crossed the deletion, which is E3's recorded cost. It excuses no loss, and only one copy.
- The judge's `allowedFlag`, `mayInherit` and `rightlyDropped`, the simulator's `mayKeep`, and `history`'s `doubtMarks` and `flagValues`: stricter, by reading. `Rescued` changes a count, and none of that checker's verdicts.
- As at 101206c, the judge excuses a missing message if any deletion of it ran, even one that was lost with its disk. So it could not see E2's lost mail; `merge` has random histories for that.
- The simulator now also demands that no omission is left on a pair that has lost no disk. E2's test of a copy has lost its mark, and checks more. Somebody else has read both, and the narrower allowance: each only adds a condition, so all three are stricter.
- Read by somebody else: `expire_test.go`'s restarts between days, and the scripted source's new folders. As strict. `TestBugL1UIDValidities...` has gained a case.
