# The attack on login rules, and on L70

Somebody who had written neither [login rules](../login-rules.md) nor [L70's fix](../bugs/L70-a-clone-of-a-replaced-machine.md) tried to break them, on real processes and a very busy machine.

## Logins
| what was tried | runs | result |
| --- | --- | --- |
| Random locks, switches, revocations, quotas, removals and restores on both sides while apart; then renames, a kill in the meeting, and a new machine with the first file. Both files were compared with a model. | 3 of three partitions each, with 415 commands taken while apart | Held. |
| A token on all four services, by a bare name, for its owner and for a shared mailbox, with sessions open during two switches and two locks | 1 | Held. Just the right sessions ended. |
| Master users with a lock, with a switch, and by a bare name | 1 | Held. |
| A locked user's login every 20 ms, by IMAP and SASL, as a side that had missed the lock starts, or a new machine does | 2 of 300 | None got in. |
| The same on a new machine that is cut off, and on one that stands by; one login on a replaced machine | 3 | **Broke** for senders: [G50](../bugs/G50-a-machine-out-of-service-let-senders-in.md). |
| Commands while the peer's line has a mistake | 1 | **Broke:** [G51](../bugs/G51-a-line-with-a-mistake-missed-a-lock.md). |
| Postfix and the router: a lock, a token, a member's app password and lock through renames, and a switch while the shared mailbox was removed | 1 of 12 logins | Held. |
| 34 logins with odd names, fields and schemes, under 50b7ed17 and then upgraded | 1 | Four now fail: `lock=no`, `lock=0`, `deny=` and `deny=no`. Those two fields are an upgrade step. |

Shared proofs, SQL, LDAP and last logins were only read, and their own tests run again. None of the above was under a load of mail.
[Profiles of a herd](../login-rules.md#last-logins) found no cost in CPU, in 15 runs, one of which was of a draft.

## L70
| what was tried | runs | result |
| --- | --- | --- |
| The clone of a replaced machine, with b restarted | 1 | Refused. With the fix taken out, the test failed. |
| An ordinary machine is used and killed three times while apart, and then replaced: plainly, after `declare-gone`, twice, by an old copy, with its peer too, or after an earlier outage. Each was run on this release, and from 50b7ed17 with the upgrade before the outage, in it, or after the replacement. | 24 | Each handed over all its mail unasked. |
| The clone, when its original never linked again, and the successor has been linked for 130 s | 1 | **Its deletion counted.** |
| The clone, after b has been rebuilt too | 1 | **Its deletion counted.** |

The fix had taken those two out of the promises' limits. They are back there.
`TestBadNetworks`, `TestAFullLineWithAShortQueueIsNotTakenForABadOne` and `test/stories/link` passed, once each.

## The three proofs
| limit | verdict |
| --- | --- |
| What L70 leaves | A proof for the first case. The second could be avoided, and limit 5, which it cited, doesn't have it. |
| [An import's account after `declare-gone`](../bugs/V12-an-imported-uid-came-back.md#why-the-uidvalidity-must-change) | A proof, but only from the account's first new mail. |
| [A third UID on a copy-only link](../bugs/Y4-second-renumbering.md) | A choice. It rules out hiding the mail, which the server does in the neighbouring case. |

## Tests that had changed since 03097b4c
| test | verdict |
| --- | --- |
| `database_test.go`, `old_password_test.go`, `submission_test.go` | Only helpers were drawn out. As strict. |
| `TestAStaleReplicaDoesNotLetTheOldOwnerIntoTheNewMailbox` | It now waits for the new owner's login, and checks what that shows as before. |
| `TestWhatASampleSays` | It expects one more field. As strict. |
| `TestSidesAgreeOnALinksKindThoughAWishChangesInTheGreeting` | One more case. Stricter. |
| `TestNoLinkFormsOnAPathThatDropsLargePackets` | Only its wait after the healing has changed. That no link forms before is checked as it was. |
