# Account commands while apart, and the step from one pair to two

Somebody who wrote neither tried [account commands](../account-commands-apart.md) and [joining a fleet](../where-the-mail-is.md) on real servers, with PostgreSQL 15 and an embedded etcd 3.7.5.
Three things broke: [T40](../bugs/T40-the-second-side-brought-an-account-too-late.md), [Q50](../bugs/Q50-a-side-declared-gone-misfiled-in-silence.md) and [Q51](../bugs/Q51-accept-called-a-removed-account-unchanged.md). No message was lost.

## What was run
| what | runs | result |
| --- | --- | --- |
| Steps 1 to 5 of the runbook with SQL, with and without ids, and with `account follow` on time and early. The site had an alias, a hold, a renamed row, a shared mailbox, and a row that came in between. | 4 | Four senders got over 500 acks in each run, and no bounce. The hold lasted. With ids and an early `follow`, the late row opened empty: T40. |
| The same with a file, and `account add` on side b in between | 1 | 550: T40. |
| Every order of `pair add`, the import or `follow`, and the two restarts (a before b), with a file and with SQL, after T40's fix | 24 | No bounce, and every count right. 8 loads were refused and repeated, and 6 needed `pair reclaim`. |
| A fleet with the guide's roles, joined and used on 50b7ed17 (moves, renames, removals, an erasure). Then upgraded one side at a time, with the old clerk and a move after each, and drained | 1 | Status stayed OK, no right was lacking, and reused names were empty. |
| Claims under those roles | 1 | Held. It is now `TestTheGuidesRolesLetALonePairClaimItsAccounts`. |
| Reusing or restoring a name while the other side takes mail or runs commands: after `declare-gone` on one side or both, with an erasure before or after, and with 50b7ed17 on one side or both | 9 | Seven warned and kept the mail. A rename was silent, in 50b7ed17 too: Q50. |
| `account accept`, with the link cut at different moments | 14 | No bounce, and the new owner never saw old mail. Each repeat worked. Ten had a false message: Q51. |
| `twinbox up --pairs`, new and on a folder of 50b7ed17 | 2 | OK. |
| `account passwd` by an ordinary user, with six owners and modes of the file | 6 | Four worked. Two were refused, as another user or group would lose access. |
| An import of 64 accounts with 800 aliases each, and one with 50,000 | 1 | 17 s on a busy machine. The last is named as a bad line. |
| nginx's question about an unknown name, for IMAP and POP3 | 2 | Refused after a second, with no `Auth-Wait`. |

Only their own tests were run for restores of etcd (T10), the lock on moves (A4), and a member without a leader.

## Under the race detector
All of `test/accounts`, `test/fleet` and `test/moves` ran once, before these fixes, on three cores that the runs above were using too. There was no data race.
Two of the four cases of `TestAMoveSurvivesACrashOfAnyPartyInAnyPhase` failed: freezes were given up, 35 and 50 s apart, and a move did not end in two minutes.

To tell starved cores from a regression, that test then ran once by itself on the same cores, and once at 50b7ed17. Both passed, in 166 and 127 s.
The freezes that were sampled took 0.3 to 1.0 s, and 0.1 to 1.1 s at 50b7ed17, against a limit of 1.5 s. So the other load is the likely cause, though that is not proved, and
[T41](../bugs/T41-a-move-resends-deleted-mail.md) makes each retry longer. The test is unchanged.

## The tests that had changed
| test | verdict |
| --- | --- |
| Those that use `unasked` and `eraseUnasked` | Their assertions stand. They are now about a cut just after the check, and `TestCommandsThatDecideWhoseANameIsNeedThePeer` has the refusals. |
| Q7's in `cmd/twinbox` | `unasked` also hid the witness from commands that are still allowed. Those use the real command again. Their `admit` is as decided. |
| `TestAccountsChangeUnderLoadAndFaults` | Stricter: the same faults and checks, and the refusal too. |
| Q16's and Q7's known bugs | They assert the refusal, and then the outcome as before. |
| Q30's and F2's | Three stories changed sides, as only a restore that has seen a removal now undoes it. |
| L13's | The deleted one passed as soon as the command refused. Its rename was still possible after `declare-gone`, and is Q50's test now. `...MailFromBeforeASideWasDownIsNoStray` reuses the name once linked, as decided. |
| F14's and B20's | Limits. They assert where the mail or the login goes. |
| `TestAPairThatSleptThroughARestore...` | Stricter, as it uses a real restore. It skips one look if etcd didn't answer at the start, which is the stated limit. |
| Q32's, T15's, one of F12's and three cases of T10's | Each needed 101206c. |

Read again, by somebody who didn't make the change:

| test | verdict |
| --- | --- |
| `addOnANewMachine` | Looser in one case, where it passed the command by and only said that it would refuse. It now demands that refusal. |
| `TestTheGuidesRoles`, `TestAJoiningPairThatMayNotEndAMembership...` | As strict. The same commands and assertions, moved into helpers. |
| `TestARenameKeepsTheMail...` | Looser: `account rename` no longer ran against a database. It now renames by the command, and then again with the peer dead. |
