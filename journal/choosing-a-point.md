# Choosing between two sides' points

The off-site copy has a history for each side. A restore must decide whether the earlier of two points adds anything to the later.
A wrong "no" leaves mail out ([BK13](bugs/BK13-a-last-point-passed-for-in-step.md)). A wrong "yes" brings deleted mail back ([BK1](bugs/BK1-an-older-copy-revived-deleted-mail.md)).

| option | outcome |
| --- | --- |
| The points' ages, and whether the sides were linked | This was 1.1.0. A linked side holds mail that its peer lacks, for up to a lease. |
| A flag in the header: the side's queue was empty | Not built. A busy side's never is, and a base is cut after the answer that would carry the flag. |
| The side's position, in the header | Not built. The peer hears each account's changes apart, so no one number says what it has. |
| Each account's record of what it has heard, read from both points | Chosen. It needs nothing new in the copy, so it works on those of 1.1.0. |

`restore account` compares its one account. `restore server` compares those that were dirty in the earlier point, and those that have a message there which the later lacks, 64 at a time.
The cost on a large store was not measured.

If no account has such a message, both points are restored, as before. Leaving a side empty would then gain little, and cost a rebuild.
The same goes if the later point is damaged, or lacks any change: a revived message is better than a lost one.

## Two followers
A point names its parent by its time, to the millisecond. A follower that is being ousted may still write, and both ask at the same phase, so two points could get one time.
That would explain one failure of `TestLocksAreRenewedAndTheFollowersOwnCredentialsEraseNothing`, in which the chain led to a base whose lock had not been renewed. It was not reproduced.
A follower now uses odd milliseconds if the last point that it finds has even ones, and the other way round.
