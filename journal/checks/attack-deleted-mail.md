# The attack on deleted mail

Somebody who had written none of it tried undelete, the purge, the legal hold and accounts that are being imported. Runs are on real processes unless they say otherwise, on five cores of a busy machine.

| what | runs | result |
| --- | --- | --- |
| Mail filed twice by COPY and EXPUNGE, and then deleted | 1 | Six came back for two: [S30](../bugs/S30-filed-mail-returned-twice.md). |
| A replaced machine with held mail, on whole servers in one process | 1 | It kept all to itself: [S31](../bugs/S31-a-replaced-machine-kept-held-mail.md). |
| A purge between a move's passes, in the core | 1 | The new pair kept it: [S32](../bugs/S32-a-move-kept-purged-mail.md). |
| A move to a pair of 50b7ed17, after S32 | 1 | It waited, and mail flowed. After the upgrade it ended, and undelete brought back both messages. |
| A purge with the peer stopped | 1 | A copy came back: [S33](../bugs/S33-a-purge-apart-left-a-copy.md). |
| A discard from quarantine under a hold, in the core | 1 | It went: [S34](../bugs/S34-a-discard-ignored-a-hold.md). |
| A disk from before three purges and two moves to another account | 1 | Three came back. That stays a limit: [S35](../bugs/S35-an-old-disk-keeps-purged-mail.md). |
| A hold set while apart, with `keep_deleted` and `keep_removed` running out before the link | 2 | Nothing was lost. But the command said "on both sides": [S36](../bugs/S36-a-hold-on-one-side-said-both.md). |
| Odd values of `--into`, `--folder` and `--deleted-since` | 10 | Each worked, or was refused with a reason. |
| A machine lost in the first batch of an import of 2,560 messages from Dovecot, over a link of 60 KiB/s | 10 | The next run always ended with 2,560. When side a was lost (4), the other had none of the batch, and UIDNEXT ended as the source's. When side b was (6, two with `--more`), the last 1,560 got new UIDs, and the command said so. That has since been [fixed](../bugs/J14-a-lost-disk-put-folders-in-use.md). |
| A side alone after an import with `--more` | read | Status did not name the account: [B30](../bugs/B30-status-hid-an-unserved-account.md). |
| `twinlab chaos` with full file systems, empty disks and kills, and the default `keep_deleted` (seed 31, 60 s), before the fixes | 1 | Held. 425 deleted, 678 returns, 77 only on disks that were lost or full. |
| The same with its default faults (seed 32, 120 s), after them | 1 | Held. 796 deleted, 1,392 returns, 147 only on disks that were lost or damaged. |
| Undeleting 100,000 messages, after the fixes | 1 | 22 s. |
| All of `test/clients` under `-race`, before the fixes; all of `internal/node`, after them | 1 each | Passed. |

Not run: slow and hung disks, power cuts, and T11's new case, B12, B15 and K1 on real processes. S31's fix has not run with three real machines.

## The tests that had changed
| test | verdict |
| --- | --- |
| Those that gained `keep_deleted = 0` | Each waits for space to come back, or for a collection. No bound changed. |
| `TestNothingIsCollected...FullDisk` | As strict with 0. With the default it also demands room again. |
| K2's | Right. It no longer waits for a collection that must not come, and gained an expired and a crowded case. |
| The chaos check's excuse | It touches only deleted mail. A little loose: a hung disk excuses as a full one does, as the record has one name for both. |
| J14's | The half batch is stricter: it tries every cut. The source's UIDs are now promised only with `--more`, which is less than the old test asked. |
| K1's | Replaced by one that demands the quarantine, on both sides. |
| T11's | Twice the stories. The one that went needed a link with 101206c. |
| U3's and H7's | They assert the rule, exactly, and on both sides. |
| `judge.Followed`, and 16 passes | Mail still has 4 passes, and only flags 16. The judge only allows a flag that has followed. `flagWhileMoved` and a mutation demand it. |

S30's fix changed one more. `TestUndeletedMailReturnsOnceWhereItWas` made its copy "on purpose" just as a client files mail. It now deletes that original by command, and expects the same.

Read again, by somebody who didn't make the change:

| test | verdict |
| --- | --- |
| `TestUndeletedMailReturnsOnceWhereItWas` | As strict: no count has changed. The story that it lost is `TestMailThatWasFiledByCopy...`'s, with S30's outcome. |
