# Choosing between two sides' points

The off-site copy has a history for each side. `restore account` must decide whether the earlier of two points adds anything to the later.
A wrong "no" leaves mail out ([BK13](bugs/BK13-a-last-point-passed-for-in-step.md)). A wrong "yes" brings deleted mail back.

| option | outcome |
| --- | --- |
| The points' ages, and whether the sides were linked | This was 1.1.0. A linked side holds mail that its peer lacks, for up to a lease. |
| A flag in the header: the side's queue was empty | Not built. A busy side's never is, and a base is cut after the answer that would carry the flag. |
| The side's position, in the header | Not built. The peer hears each account's changes apart, so no one number says what it has. |
| Each account's record of what it has heard, read from both points | Chosen. It needs nothing new in the copy, so it works on those of 1.1.0. |

## A whole server: tried, and undone
`restore server` makes no such comparison. Each side takes its own last point, so the earlier can revive mail ([BK1](bugs/BK1-an-older-copy-revived-deleted-mail.md)).

d71005d0 compared every account that could differ. If the later point had heard all of the earlier's changes, and lacked some of its mail, the earlier side was left empty for its peer to refill.
The wrong guess was that a side which has heard everything has everything. One deletion by any user set the rule off, and an independent test found three things that it dropped:

| what the empty side lacked | bug |
| --- | --- |
| Bodies whose records alone had crossed | [FB1](bugs/FB1-a-dead-sides-copy-with-the-only-bodies-is-left-out.md) |
| The metadata that goes with its volumes | [FB2](bugs/FB2-a-side-with-volumes-cannot-start-after-its-restore.md) |
| Locks and passwords that only its own account files had | [FB3](bugs/FB3-a-restore-drops-a-sides-lock-and-new-password.md) |

| option | outcome |
| --- | --- |
| A further condition for each | Not built. Nothing shows that there is no fourth, and a miss loses data. |
| Leave a side empty only if the whole pair is being restored | Not built. The command can't know that, and FB3 is such a restore. |
| Undo the rule | Chosen. A revived message is better than a lost one. |

A next attempt should restore both sides whole, and let their first round recognise the deletions.

## Two followers
A point names its parent by its time, to the millisecond. A follower that is being ousted may still write, and both ask at the same phase, so two points could get one time.
That would explain one failure of `TestLocksAreRenewedAndTheFollowersOwnCredentialsEraseNothing`, in which the chain led to a base whose lock had not been renewed. It was not reproduced.
A follower now uses odd milliseconds if the last point that it finds has even ones, and the other way round.
