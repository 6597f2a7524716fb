# The tests and judges that changed since 1.1.0

A reader who wrote none of them went through every changed or removed line of the tests, the lab and the checker between 392500eb and **283b8604**,
and through docs/promises.md and test/README.md. SECURITY.md has not changed. New tests were not judged. The verdicts are model-labelled.
Old forms were run at f335889f, six commits earlier, and those of the first two rows again at 283b8604.

## To be mended
| change | verdict | what the old form showed |
| --- | --- | --- |
| `TestARepeatIsNoDouble` was edited, and then put back. It now runs only with the identities that a side uses beside 1.1.0. | **It hides a loss that no issue decided.** | It fails if both sides are upgraded. Side a takes mail for `user+Junk@`. Three retry windows later, still apart, b's script files the same bytes, which are new mail by then. The pair ends with one message, and with none if the user has deleted the first. 1.1.0 ends with two, and one. Without a script 1.1.0 loses it too. This was shown on the merge rules, and not on real servers. |
| The simulator's `fileTwice` forces two identities on the two attempts, and runs no script for twins. | **It changes a workload that fails a check,** and leaves the new rule of one identity out of that act. | 10 of the first 125 seeds fail `Misnamed`, as twins now share an identity on purpose. With that check allowing for twins, the old workload passes 3,000 seeds. So it hides no loss that we saw, but it is the check that should have changed. |
| A fleet's test of two releases no longer takes an upgraded side back to 1.0.0. | Issue 69 makes its old steps impossible, but **nothing now tests that a side which has gone back is noticed.** | It fails: the command is not refused. By reading, that is because an empty side with 1.0.0 can't link. |

## Sound
| change | verdict | why |
| --- | --- | --- |
| `loseDiskInBacklog` also looks in Trash and Junk, and expunges before it looks. | It follows issue 60. | Three tests fail in the old form and pass in the new: the mail is in the middle folder, where a prefix of the user's commands left it. |
| Two judges demand no rescue for moves that end where they began. | It follows issue 60 (CO5). | Neither demands that the deletion wins, which is left to a test of the rules. The simulator's old judge passes 600 seeds too. |
| The judge of doubles knows a copy that is named after an earlier folder, and lets it go with a deleted first attempt. | A wider excuse, which follows issue 60. | The old judge fails 3 of 600 seeds. In the one that was traced, 130, the delivery is in its folder once. |
| The judge accepts a second run's mail in quarantine, if both sides have it with its body. A running snapshot's mail is doubtful. | It follows issue 61. | Only the new act with snapshots can use the excuse. |
| The comparison of two rebuilds leaves out the order of flags, two local positions and passing copies in the bin, and takes `Heaviest` as a bound. | Looser, as a result of issue 60's rule. | Live mail, flags and UIDs are still compared exactly. In 1.1.0 the sides could already differ in `Heaviest`. |
| Simulated deliveries learn first or are deferred. Three tests of inheritance change their set-up. The limit of 64 copies and its mutation are gone. | It follows issue 60. | The old tests of inheritance still pass. Four mutations replace the one. The recorded seeds were not run again. |
| Deleted mail may cross, behind live mail. | It follows issue 63. | The bound of 50 KiB now holds for the catch-up and the rebuild each, until live mail has crossed. Both bins must then be whole. |
| The test of an admitted snapshot purges a message that it used to expunge. | As strict. | The old form shows no deleted mail either. It fails only in waiting for a quarantine, which the bin makes needless. |
| The test of summaries stops after the last one, and not before it. | As strict. | The old form opens one message more, since a stop now ends a summary (issue 67). |
| Tests of links with 1.0.0 are gone, or go by way of 1.1.0. | It follows issue 69. | Its data and backups are still opened, and the last release is 392500eb. |
| Databases without ids say `names_never_reused`, and held accounts' lines have more fields. | It follows issue 64. | The same accounts are held. |
| Commands that run apart name their side and act on it. | It follows issue 61. | |
| `TestAStoredScriptStillRuns` is gone. | It follows issue 67. | Its successor demands that such patterns are refused. |
| K82's excuse and K88's expected failure are gone. X6's test allows no double. A fleet's pairs differ in age. A mock server refuses a folder that it lacks. | Stricter. | |
| Signatures, names, comments, reserved ports, a shelf's own key, and two lines of test/check. | As strict. | |
| The promises gain undone moves, the 451 for retries and other folders, a second promotion after `declare-gone`, and quarantine after a rollback. | Issues 60 and 61 decided these. | The other edits narrow a limit. The one on rollbacks now promises more than holds while [DR1](../bugs/DR1-a-rollback-in-an-outage-reuses-a-uid.md) is open. |

## Seen on the way
- A side that has no list of legal holds logs an error at its start, that it can't read that list. `Store.Holds` parses a missing file as if it were empty.
- The simulator's seeds for E3 and E9 pass with both rescues taken out. They did so at 392500eb too.
