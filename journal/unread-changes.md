# One guard for changes that lie unread

## The problem
1.3.0 keeps the last copy of a change in a stand-in, and live mail does come back from there. But independent tests found eleven ways in which the pair acted as if it had it all meanwhile:
it bounced a new account's mail, forwarded by a script that was off, erased and expired under a legal hold, acknowledged a loss, retired, and removed a pair.
"Unread" had seven forms, each with its own callers, and all but one were forgotten at a restart.

## What was chosen
**One record.** `protocol.Losses`, in the disk's record, counts each loss that the side learns of, and notes the count for which both sides have read all their stand-ins. A loss is a new birth (unless the last disk had retired, or its witness says that it owed nothing),
a declaration, a `resume`, a missing witness, or a stream that is kept for the operator. It changes in the same write as the births.

**One question.** `Lodger.Allows(act)` has a table of acts against obstacles, with how long each waits. It takes 156 ns, and allocates nothing.

| act | waits for a stand-in that is away |
| --- | --- |
| Erase, purge, expire, move, remove, put back, call complete, acknowledge, retire | For good. The error names the way out. |
| Bounce, or forward, reject or discard by a script | A day. An MTA keeps trying for five. |
| Repeat a lost side's redirect or move | Ten minutes, as before ([PC5](bugs/PC5-a-move-is-repeated-before-a-stand-in-is-read.md)). |
| Say that the sides have caught up | One try. |
| Deliver, set a hold, shed deleted mail on a full disk | Not at all. |

**The peer's word** is asked for with a byte more on a call that 1.3.0 has. That release ignores the byte, and answers what it knows. The peer says yes only once what it has read has crossed, or a hold could lose a race with the other side's expiry.

**Turned round.** `test/layout` lists what can't be taken back. A function that uses any of it must ask the guard, or have a reason there. Each method of `Editor` and `Installer` must be in one of its lists.
Making that list found four more callers: `quarantine discard`, a move's last step, `verify` and `loss`.

**A judge** ends each story of the stand-in: status is not OK while an acknowledged message, deleted message or account command is missing, or while the guard is up. It then restarts both sides, and asks again.

## Options
| option | verdict |
| --- | --- |
| Ask in `SpeaksForPair`. | No. A fleet could then set no legal hold. |
| Count any old loss, after each restart. | No. A pair whose stand-in is away would never erase again. |
| A record under a key of its own, kept by a loop that watches the births. | It worked in a trial. But it could not tell a retirement from a loss, and its new call would never have been answered by 1.3.0. |
| Let an old script forward, and keep a copy, as a lone side does. | No. Nothing is lost, but private mail still leaves. |
| Count every new birth. | No. A planned retirement beside a dead stand-in would stop bounces and expiry, though nothing was lost. |
| Drop a stream that no key opens, if no loss is unread. | No. It may be from a rollback that nobody has noticed, and the key may be in a backup. It only warns. |
| Have the core refuse, so that no caller could forget. | Not tried. `MayDestroy` is also how callers ask about a hold. |

## Wrong guesses
- That a kept stream needed no record. It may be all that shows a rollback, only one side sees it, and only while the stand-in answers. So both sides count it as a loss.
- That "caught up" could stay as it was. Status would then say OK for a moment while the guard was up, and a script's next command would be refused. So it waits for the peer's first answer.
- That the witness's alarm could be an obstacle as it stood. It had a false case, which until then had stopped no mail ([GV1](bugs/GV1-the-guard-stuck-after-the-stream-was-dropped.md)), and the peer never heard of it ([GV4](bugs/GV4-the-survivor-passed-a-missing-stream.md)).
- That `host lost` always brings another stand-in ([GV6](bugs/GV6-host-lost-did-not-end-the-guard.md)).
- The first warning had the words "nothing is erased". Three tests took it for the warning about stray mail.

## Left
- The layout test goes by names. It can't see that a caller asks at the wrong moment, and it knows no new kind of destruction outside those two interfaces.
- The guard knows only the stand-ins in the settings. `Unreached` and `Order.Unread` stay for the healer, which knows of others.
- An upgraded pair that has ever lost a disk reads its stand-ins once more, as 1.3.0 kept no record.
- The simulator runs the record's rules, but has no guard, and judges none.
