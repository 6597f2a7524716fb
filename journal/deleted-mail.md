# Keeping deleted mail

## The problem
The commonest way to lose mail is that a user or a client deletes it, and a pair copied that to both disks at once. Only a backup helped, and only for mail older than the backup.
[K2](bugs/K2-move-on-an-old-disk.md) had the same root: a side gave up a body before its peer had heard of the deletion.

## Where to keep it
| option | why not, or why |
| --- | --- |
| A hidden folder, as Dovecot's `lazy_expunge` has | A deletion becomes a move, so "a deletion is final" no longer holds, and every merge rule changes. Mail that came and went in an outage would cross. Not built. |
| A local record that links its body as a message does | Tried, in 50 lines, in the review of 50b7ed17. It cured K2, and failed 17 tests. Catch-ups sent deleted bodies, their rot was a loss that no command cleared, and full disks stayed full. |
| **A local record that only *retains* its body** | Built. Retention has keys of its own, which only the collector and the backfill's filter read. The scrub, repair, losses and backups needed no change. |

The code calls it the bin. It has two hooks: where a tombstone replaces a live fact, and where a rebuild drops what an old disk had.

**What an expunge pays:** two more writes a message (the record and the retention), one a step (the account's line in the list of bins), and no lookup, as records are keyed by a counter.
If the bin was empty, the peer's confirmation moves that line, in two more. Expiry pays three writes a message. A delivery pays no read or write.
Expunging 25,600 messages took 0.73 to 0.78 s with `keep_deleted = 0`, and 0.80 to 0.92 s with the default: three runs each, on a busy machine.

The list of bins is in order of state and age, so an idle server seeks once a minute, and reads only what is due. It is read whole at the start, for the totals, and to give way.

## Giving way
From 75% full, the garbage is collected first ([KC7](bugs/KC7-refused-mail-pushes-out-deleted-mail.md)). Then the largest bins are cut to one level, oldest first, by as much as the disk is over. Then the collector runs, and we measure again.

A record's size says little of what it frees: its body may be compressed, or shared. So each round that falls short doubles the next.
That let one account flush all others. After rounds on 128 deleted copies of one body, which freed nothing, the next took all of another account's 70 messages. Now the doubling can at most halve the largest bin.

The collector leaves a file until a fifth is garbage, which would make us drop that much more. So after giving way it rewrites from 2%, unless no deleted mail is left to save.

We measured fullness wrongly at first ([S20](bugs/S20-deleted-mail-gave-way-early.md)).

## What returns
Undelete files mail as a restore does, so two runs, even on sides that are apart, make one identity. The question was what "the account still has it" means.

| rule | fault |
| --- | --- |
| Skip a message only if it is itself back | A client that moves by COPY and EXPUNGE has all that it ever filed doubled. |
| Return each body once | Copies that a user made on purpose, in two folders, come back as one. |
| **Skip it if a copy that was never deleted has its bytes** | Mail that was filed by COPY and EXPUNGE, and then deleted, returns to both folders. |

We took the last, as it loses nothing, and is the rule of `restore account`. Its usual case, the copy in Trash, gives way to the other. So does a double that the server had dropped.
At first we left the rest of that fault. Undelete now pairs an original with the copy that was made just before it was marked ([S30](bugs/S30-filed-mail-returned-twice.md)).

We first binned the original of a MOVE to another account, and undelete then doubled it across the two. A tombstone now says what kind of deletion it was, which also carries `--purge` to the peer.
An old disk that meets no tombstone can't know, and keeps both kinds ([S35](bugs/S35-an-old-disk-keeps-purged-mail.md)).

**Speed**, for 100,000 messages of 4 KB, with both sides on five cores of a busy machine, one run each (`TestUndeletingALargeFolder -undeleted 100000`):

| | seconds |
| --- | --- |
| One thing after another | 37: 15.6 to verify bodies, 10.9 to file, 5.2 to drop the records, 2.8 for headers |
| 16 reads at once, beside the filing; both sides drop records at once. These were not timed apart. | 22 |
| One lookup, not six, to see that a message is back | 20 |

We had guessed that reading would be free. But a verification passes the page cache by, and no scrub has vouched for these bodies, so it can't be left out.
Filing, at 256 messages for each sync of both disks, is the floor now. It is no critical path, so we stopped.

## The legal hold
| where it is recorded | |
| --- | --- |
| With the password | That is three places: a file, a directory and a copy of a database. An edited line, a restored directory or a removal could each lift it. |
| **As a fact of the account** | It crosses, is rebuilt, backed up and moved with the mail, and the step that would destroy mail reads it under the same lock. It needs a running server. |

Held records link their bodies too, so the scrub, repair and backups see them. To make them facts would have put them in reach of the merge rules.
Instead a side whose held bin has changed, or that has a new link, has its peer copy what that lacks. It doesn't say "caught up" until the first such copy on a link is done.
A replaced machine hands its held bins to its host ([S31](bugs/S31-a-replaced-machine-kept-held-mail.md)).

## The disk stays bounded
`twinlab bench churn`, 240,000 messages in a compressed month, with an outage from day 14 to 21. MiB above an empty store:

| `keep_deleted` | days 9 to 13 | end of the outage | days 26 to 30 |
| --- | --- | --- | --- |
| 0 | 166 | 189 | 162 |
| 4 of its days | 189 | 245 | 200 |
| 14, with a `disk_budget` of 80 MiB for bodies | 201 | 257 | 214 |

In the outage nothing expires, as the peer has confirmed nothing. Of the 11 MiB between early and late, 9 are metadata, which was 47 at the end of the outage and 34 late.

## Under faults
`twinlab chaos` deletes on both sides, and undeletes on both, with and without `--alone`. Its check is that nothing is there twice or comes back unasked, that a last run brings back all that a surviving disk must have kept, and that one more brings back nothing.
After S20, nine runs passed, with 3,640 messages deleted and 5,851 returns. In one, which lost or damaged each disk several times, 271 were gone for good. That is the price of not replicating the bin.
