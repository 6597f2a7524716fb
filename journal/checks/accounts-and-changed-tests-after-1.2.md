# Accounts, status and changed tests after 1.2.0

An independent test of some changes since 43dbbf6a, and a second reading of the checks that had changed. It found RA1 to RA3, which are fixed. None lost mail.

## Tried on real processes
| change | what was tried | result |
| --- | --- | --- |
| `ops/accounts` | 75 commands, nearly half of them refusals, beside 1.2.0's: a lone pair and a fleet, and the last few with a side dead. Output and exit status were compared. | One difference: RA1. No database was behind `accept`. |
| IMAP's and Sieve's tables | 1,809 commands and scripts beside 1.2.0: each verb but `IDLE` and `LOGOUT` in three states, with and without `UID`, and each Sieve word under five `require` lines. Most are malformed. | Every tagged answer was the same. The tables were also read against the switches, row by row. |
| `+` addresses | PostgreSQL stopped, and then both sides killed. A denied address became a row, and an alias to elsewhere, before the outage. New rows came just before it. | No stale denial outlasted a listing or came back with a restart. New rows got 451. `smith+a+b` still passed after `smith+a` was added with no listing since: the stated limit. |
| The quota's memo | Moves there and back, a rebuild, an old disk, a partition beside 1.2.0, and its upgrade. `retry_window` was 1 s, or the store would hide a repeat. | RA2. A warning of 1.2.0's may be repeated once, which AC17's page now says. Imports were not run. |
| `pair add --replace` | Ports left out, `none`, three ports, and a drain. | As described. Port 99999 is taken. |
| The routers' path | A closed LMTP port, the admin ports swapped, and their cure. | Status warned within 4 s, and was OK again. An IMAP address that leads to another pair's server passes: only the admin port says who answers. |
| RX1 and RX2 | Undeleted mail moved to a shared folder and back; `--alone` beside a grant and a deletion; sharing afterwards, and a rebuild of each side. | They hold. RA3 came from reading, and was shown in the core. |

**A wrong lead.** `undelete` brought back nothing, again and again. The test's disk was over 75% full, so deleted mail was dropped, as documented.

## Only read
- **`support/memory`.** No limit on memory was set. The smallest window of joins is 128 slots, and a batch can weigh 127. Raise `maxSlots` or `slotsPerBatch`, or lower `minWindow`, and a small container's catch-up waits for ever.
- **Status's notes.** Nothing was found.

## The changed checks
| check | judged |
| --- | --- |
| "Mend four tests that new fields, flags and the default stand-in had outdated" | As strict. The two flags take addresses. The deleted test was of a write by 1.1.0, which can no longer run beside this release, and its bulletin is still read. |
| Format 5 by way of each release | Stricter, by a step. The frozen commit's test is skipped only while that is the last release, which has the same test. |
| The Makefile and `.ci/run` | Every Go test, the race runs, 3,000 seeds, the independent checker and the package are still in CI, with the same arguments. `make fuzz` and `make known` have left it, and are a release's steps. The first tried fresh inputs: the stored ones still run. The second has only open bugs' scripts, but it was what noticed when one of them broke. |
| `bugs_test.go` | Stricter: it goes both ways, for scripts too, and compares whole tables. The README's list of ids is no longer checked. |
| `TestCommandsInFlightSurviveAPromotion` | Stricter: it keeps both old assertions, and adds one. |
| `deletedWhileAway` | It excuses less than at first, and only with both sides alone. A message with any later change of folder still counts as back, so that much is left unjudged. |
| The import's offset | The numbers moved, and the assertions stayed or grew. But no test was left in which the source issues a UID that our own mail has. `TestImport` has that case again. |
| `WipeStandIn` | Each keeps the story that its test was written for: without it the stand-in would do the work. `loseTheSideThatDeclared` also asserts the alarm now. |
| `TestChaos` | The same faults fall to the same seeds. The new ones have their own test. |
| `TestAKeyChangeInAnOutageLosesNothing` | Stricter: the old key must be out of use, and dropping it must still lose nothing. |
| `targets_test.go` | Three tests now deny their address first, as the rule has changed. Silence without a denial has its own case. Their limits on time are the same. |
| `noted_test.go` | It has the old stories, and more. Two now need the peer's memo, which 1.2.0 doesn't write: that is the repeat above. Its side had no order among notes, which hid RA2. |

`TestAnAdmittedSnapshotOfAForgottenOutageShowsNoDeletedMail` keeps its sleep. No command, metric or log line shows that a tombstone has gone.
If the sleep is too short the test fails, as no quarantine comes: it can't pass for that. A count of tombstones in `inspect` would let it wait.
