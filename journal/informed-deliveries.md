# What a delivery may decide on a side that is behind

**The problem.** A delivery never waits for its UID, and that had grown into "a delivery never waits". Four callers each had their own exception: an unknown `+Folder`,
a script that destroys mail, a new folder under a shared one, and scripts that a rebuild had yet to bring. Five bugs lay between them
([RC1](bugs/RC1-a-new-disk-filed-in-inbox.md), [RC2](bugs/RC2-a-new-disk-filed-in-a-shared-folder.md), [RC3](bugs/RC3-a-new-disk-replaced-a-folder.md),
[RC5](bugs/RC5-mail-went-to-a-renamed-folder.md), [CO9](bugs/CO9-an-old-disk-dropped-new-mail.md)). Our wrong guess was that filing by old records can only put mail in the wrong folder of the right person. Folders have guests.

**The rule.** `AdmitDelivery` works out once whether a call `ToLearn` could go on at that moment. If not, the account is `Behind`, and `File` and `DeliverTo` refuse all but new mail for INBOX.
The caller learns, runs the scripts again, and answers 451 if 3 s pass first. On a pair that keeps up this is one comparison in the step that the delivery takes anyway.
It replaced `learnFolder`, `WouldShare` and the private copies.

It is worked out only at a delivery's first step. At a later one the records may have arrived after the scripts had read the old ones.

| option | why not |
| --- | --- |
| Learn before every delivery that names a folder | A second step, and a wait for the account's last sync, on a healthy pair. Not built. |
| Keep the folder's name with the mail, and choose once the account has crossed | A new kind of fact, which 1.1.0 can't merge, and mail that got 250 and is in no folder. Not built. |
| On an old disk, log a retry again as a creation | The peer's tombstone swallows it if that is past its window and not yet pruned. Not built. |

**What it costs.** An old disk whose peer is away defers retries and all mail for other folders, which is all mail if the operator's script copies each message to one.
A side that is alone, on a sound disk, decides as before.

**The check.** The simulator's `Uninformed` keeps each side's last acknowledged line, and fails a retry or a filing outside INBOX that was made on a link without it, or on a stale account.
Its first form failed seed 452, in which that line was an admitted machine's. `admit` hands over mail and not lines, so a line now counts only within its disk's birth.

test/check took a side with a new disk for healthy once status said "current". In one run the link was cut a moment later, before the rebuild had ended, and that side deferred two deliveries for `+Work`.
We let the checker allow that 451, which was wrong: the account's records were whole ([CW1](bugs/CW1-a-new-disk-was-current-too-soon.md)).
