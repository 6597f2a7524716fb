# An independent check of the tests that changed

Someone who wrote none of the changes read the test, simulator and checker files that lost lines since 8838bd6:

    git diff -M 8838bd6 -- '*_test.go' internal/lab/sim internal/lab/history

Of each change they asked whether it is as strict about what clients see, and whether the design grants each new allowance. Of the simulator's driver
(`link.go`, `server.go`, `request.go`, `script.go`), only the places that excuse something were read. The replacements for `loose_test.go` and `sweep_test.go` were
judged from [their table](second-design-tests.md), and not line by line.

## Too loose, and now tightened
The servers passed each tighter check as they were, and so did 30,000 seeds.

| what | was | is |
| --- | --- | --- |
| The judge, on a withdrawn UID | One withdrawal excused the message for the rest of the run: it could be missing from any view, and take any number of UIDs. | The excuse ends when both sides have joined. Only a body that both lack is excused for longer. |
| `limp` | The healthy side could wait 1.33 s. | 0.6 s, which is the promise. |
| `converge`, in the tests of whole servers | It read both sides with the link up, which no longer shows that a side has a body. Only a few tests cut the link first. | Each side must first have every body that it lists. |
| `lease_test.go` | Three checks had gone with no replacement: 10,000 leases between clocks that drift by 3% (the simulator's drift by 2%), a peer that asks and never answers, and a lease that outlives its link. | They are back. |

## As strict, or granted
| what | why |
| --- | --- |
| The [dropped assertions](second-design-tests.md) | Most asserted a refusal, an ended link or a wait, and now assert the opposite. In `TestACutBetweenTwoPartsLosesAndRenumbersNothing`, a side may hide mail whose body it lacks, and one new UID is allowed only where both sides have shown numbers apart. |
| `history/behind.go` | A withdrawal needs a break while that body may have been on one disk, and buys one UID. BYE for a slow body, and a wait for a slow leader that has shown something, are the design's. A crash may renumber only after a side has gone ahead. |
| `bad-metadata` | It permits what an old disk does to numbers, but no loss and no return of deleted mail. A move that only that disk held need rescue nothing, as for any old disk. |
| Rescues, in both checkers | A deletion is doubted only where a move to another folder may have crossed it. Each checker also demands the rescue. The two tales of "a deletion beats a move" asserted the rule that was replaced. |
| `withheld` | It spares a command only for a message that has no UID and no body here, which clients have been told is gone. |
| A clear witness that was rolled back | Numbers are waived only if such a witness did make a loss pass as harmless. That is the limit on rollbacks. Mail is never waived. |
| Replaced machines | What one hands over is treated as an old disk's. |
| `limp` settling first | Its claim is about a pair with one fault. The storm mixes slow disks with the others. |
| `move.go` supplying bodies | A real move sends them first. The peer must still pull them. |
| 48 partial bodies from a hostile peer, not 16 | An honest peer can now have that many: 16 large ones, and one for each worker. The test goes by the constant, and one more still ends the link. |
| `damageBody` | It syncs the damage, so that a power cut can't undo it. |
| The mbsync test of a lost body | It is new since 8838bd6. Real mbsync must get the other mail at once, and that message after the repair. |
| `TestAPlannedRestartCostsNoWaitAndNoRenumbering` | Its assertions stand. It alone reads at the end with the link up, as its lease is a minute, so it doesn't show where the bodies are. |
| The moves' helpers | They write the same revision in the new format, and now cut each link before the last reading. |
| `TestEdits` | Removing an unknown account is now the roster's refusal, and is tested through the command. |
| `TestNoTombstoneExpiresWhileApart` | The retry goes to a new machine, since an empty folder beside a witness now defers it. |
| `TestOnlyFailuresAreSlowed`, and the bad line in `TestFileIsFollowed` | The behaviour was changed on purpose. See `throttle_test.go`, and `TestABadLineStopsOnlyItsOwnLogin`. |
| The tests of earlier formats | Those formats are refused now, and that is tested. |

## A second check, of later changes
By another reader, who wrote none of these.

| what | verdict |
| --- | --- |
| `PREVIEW`, in the comparison with Dovecot | **Too loose.** It allowed any answer for six messages, and nothing else said what those are. `TestPreviewsThatDifferFromDovecots` now does. |
| The bad line in `TestFileIsFollowed` | **Too loose.** Its replacement starts with a bad file, so nothing showed that a line which goes bad later bounces no mail. That half is back. The other, 451 for unknown names, was changed on purpose. |
| `TestBadLinesAreNamed` | As strict: the same lines and one more, each named by its number. |
| `TestOnlyFailuresAreSlowed` | It asserted that a right password is never slowed, which told a guesser when he had hit. `TestAGuesserCannotTellTheRightPasswordByItsTime` is as exact about the new rule. |
| `spray`, from its own address | Narrower, for a reason: at the guesser's address a first login waits like a guess. `TestGuessingAtManyNamesFromOneAddress` bounds that wait, and allows a regular none; no benchmark measures it. |
| `TestJudge` and `alerts_test.yml` | Stricter: the alarm comes after a minute, and must still be silent before. |
| The console's fixture | Its backlog is 50 s old and not 220, as that would now be critical. The counts that it asserts are the same. |
| The lag test's messages | They make the lag that it is about. It demands both the change of route and the return. |
| The HAProxy test | It counts each download. But it cut the link after only a read on side a; see below. |
| `TestCommandsUnderLoadAndCrashesTakeOnlyWhatTheyName`, `TestPostfixDeliversExactlyOnce` | Exact counts on each side. The second is stricter than it was, as it cuts the link before reading. |
| `AwaitSafe`, in the tests of a rolled-back machine and of the admin port | Set-up only. A rollback before a body has crossed is the promises' limit on one disk; so is an orderly stop, which doesn't wait for bodies. |
| `missing-part` | One command, with both answers written out. |
| The simulator's `before`, for rescued mail | It adds only the copy that rescued a named message, and judges changes to that as any other. It doesn't demand that a command reach that copy. |

Seven places in `test/clients` cut the link or lost a disk after only a read, which no longer shows that a side has the body. They now wait until all is on both disks.
That would explain the one failure of `TestCommandsInFlightSurviveAPromotion`, which lacked the message delivered just before its cut; the failure was not reproduced.
One failure in `test/postfix`, whose output wasn't kept, is unexplained.

## A third check, of the last changes
By a third reader, who wrote none of these.

| what | verdict |
| --- | --- |
| The waits for "all on both disks" in `test/clients` (e6c3133, 53d054f, 32320d0) | As strict. No assertion changed, and each wait is bounded and fails the test. Each takes status at its word just before a cut, a kill or a lost disk, so a false claim would show. Faults while bodies are crossing are left to `test/faults` and chaos. |
| Seven mutations that moved from seeds to `rare_test.go` | Six are the same edits, and each story fails with its edit and passes without. **One was too loose:** "pinned from before a rebuild" had gained a second edit, and its story passed with only the first. That line serves two old disks, and now has a story and a mutation of its own. |
| The checks named for "the jump" and "the witness's live mark" | Each mutation must still be caught, by the check that now notices first. No mutation shows any more that the judge's `LowNumber` can fail. |
| `TestADiskThatIsKeptFullStopsNoServer` | It deletes after 750 changes of all clients, and not 500 of its own with the load's uncounted. The assertions stand, and an earlier refusal now fails by name. In our run it refused after 952. |
| `pairtest.Link` | Set-up only. `TestANameThatOnlyThePeerKnowsIsNeverBounced` still asks a side that has never met its peer. |
| `TestLinkedPairLooksLikeOneServer` by itself; fewer pairs at once; the test Postfix's log | No assertion or limit changed, and no test is left out. |

## Still generous
- The history checker can't see marks. It takes any wait of 250 ms, in any account, for a side going ahead, until status next says that all is on both disks. A crash
  in that time may then cost a message one UID. On a busy machine that can hide a needless renumbering; the simulator and the tests of whole servers are exact.
- In the simulator, a command may miss a message that was ever withdrawn, as its session may have the old UID.

## What reading the servers found
Each has a test that failed before its fix.
- **A replaced machine said "switch it off" while it had the only body of a message.** It handed over unconfirmed facts, and that fact had been confirmed. It now offers its bodies too.
- **A rebuild whose source died between "current" and "safe" refused its unfinished accounts for good**, and `twinbox resume` said that the side needed no override.
- **A disk that hung while it was only read from never said goodbye**, so the peer's FETCH waited for ever. Such a side now tries a sync.
- **Durable facts still waited behind a later write, if that delivery was what opened the election.** `TestDurableMailDoesNotWaitBehindItsAccountsLaterWrites` failed in about one story in twelve, and in none of 900 since.
- **Erased mail that a replaced machine handed over** stayed on both disks for up to an hour. Refusing it would lose mail for the name's new owner, so it is taken, and erased again.
