# The tests and judges that changed late in 1.2

A reader who wrote none of them went through every changed or removed line of the tests, the lab and the checker between 2b23a2a5 and **98fe85c8**.
This continues [the first reading](changed-tests-1.2.md). New tests were not judged, and no mutation was run. The verdicts are model-labelled.

## Looser, with no issue's decision
| change | what it now lets through | the old form |
| --- | --- | --- |
| `TestANameThatARestoreHasTakenAwayIsDeferredEverywhere` waits until `ann+x` is claimed. | **A side that for a while would give that account's mail to `ann`.** By reading, that could happen at 51c3aebe, where `Portion.knows` took an unread bulletin for a "no". | That [is mended](../bugs/LC1-an-unread-bulletin-counted-as-a-no.md), and the test repeats only after an error. It then passed 52 of 52 runs. |
| `TestCommandsUnderLoadAndCrashesTakeOnlyWhatTheyName` repeats a last command that says the sides are apart. | A link that breaks at rest, and a false refusal that passes. The lease is 500 ms, so load may be the cause, but that was not shown. The counts of mail are still exact. | It passed 5 of 5 runs on two busy cores. It was not put back, as a stall would fail it. |

## Sound
| change | verdict | why |
| --- | --- | --- |
| `ImportForsaken`, and V12's scenario. | It follows issue 68, but is wider than it need be. | It excuses every later UIDVALIDITY of that INBOX, and not just one. |
| Three rows in which a sender's header voided a script are gone, and so is one with a spoilt folder name. The fuzzer allows `ErrCostly`. | It follows issue 67. | New tests demand that the script runs, or that the mail is deferred. |
| `TestAForgedLoopSkipsNoScript` wants other mail archived. | Stricter (issue 67). | The same message still must not loop. |
| A lab's benchmark may say `missed`. | As strict. | Only `dense` says so, and such a run said `ok` before. |
| A side whose peer has yet to join a fleet answers 451, where the test awaited a 550. | Stricter. | That side would have bounced a real account's mail. |
| Status names an earlier owner only to a caller with a token. | Stricter. | Both answers are checked. |
| A replaced machine hands over all its deleted mail. A token from before a name's owner opens nothing. A log's start meets three more faults. The checker allows no 451 in a rebuild. | Stricter. | |
| Tests restore etcd with a raised revision, where they compacted it. A virtual folder is Dovecot's real one. | As strict, and closer to real use. | A compaction must now pass for no restore. |
| A removed account's alias bounces after a restore. | As strict. | The counts are still exact. |
| A row for LDAP's password policy is gone. | Its rule is gone (DA4). | No test in the project shows that fix. |
| The test that protocol 12 gets no proposals is gone, and every seed speaks 13. | It follows issue 69. | A seventh of the seeds still rebuild through the log. |
| The search index's count is a difference. A slow script's text is aperiodic. A start on a full disk lacks a small spare. | As strict. | The set-up changed, and the assertions did not. |
| The simulator moves some accounts in slices, and has a long partition. Four mutations follow the code. | It adds cases. | The judge takes a parted repeat's identity from the rules' own function. |
| Signatures, reserved ports, a file's name, and one more pure import. | As strict. | |
| Three tests of lapsing purges are gone. | Their fix was undone. | TB4 is open again, with its script. |
| A router's test waits for the restored revision. | As strict. | The same answers are demanded. |
| `TestAVolumeThatHangsIsNoticedAndPassedOver` wants the side to stay on the link, where it wanted it to leave. | A reversed rule (DS5), as strictly checked. | The stall must still be reported. |
