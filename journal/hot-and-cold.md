# Hot and cold volumes

## The problem
By the prices that we assume, a pair of 40 TB costs $15,000 on SSDs, and $7,700 with nine tenths on spinning disks. But new mail was spread over all volumes, so each delivery wrote to a spinning one.
Segments had no age, and each mixed all accounts, so a new phone's first sync took a seek for every message.

## Decisions
| question | choice | what lost, and why |
| --- | --- | --- |
| A segment's age | Its file's time. On a cold volume it is simply old. | A key in Pebble: one more write, and nothing for the files that exist. A date in its name: too few bits are left for names to stay unique. |
| When does mail go down? | In waves: once the oldest is half as old again as `cold_after`, all that is older than that. | Each day's, as it falls due. With 100,000 accounts that is a message or two of each, so nothing would lie together. |
| And if the hot disks fill? | At 75%, down to 60%, oldest first. | Status warns at 80%. If they are full all the same, new mail goes to a cold one: better slow than deferred. |
| How? | As collection does: copy, sync, change the entry, sync, remove. A pass in account order comes first, and takes 16 bytes of memory a body. | `Dir.Move` of whole files costs the index and backups nothing, but gives no order. It is used for bodies over 2 MiB, which have a file each. |
| In which order within an account? | That of arrival. | By folder and UID, which the bodies' store doesn't know, and which a move between folders undoes. Read-ahead follows a client that stays near instead. |
| How does a new side know what is old? | Each offer, and each file of a seed, carries its age. Offers are cut where that changes much. | A flag for "cold", which says nothing if only the new side has such disks. |
| When is a cold file collected? | At half dead: a byte copied for each freed, where a fifth costs four. So is a hot one that will soon go down, as a rewrite would make it young. | |

Mail never moves up, so a backup copies it once more at most. The off-site copy names bodies by their content, and sends nothing.

**An erasure** still rewrites every file that has any garbage, within the budget of one store a week. So it ends in bounded time, but on a pair with frequent erasures the cold disks are rewritten far more often than the rule of a half would have it,
and backups copy those files again. Punching holes would spare that, but backups know a file by its name and length, and would keep the erased bytes. To scour only the files that had the erased account's mail needs collection to know why a body went. Neither was built.

## Measurements
`twinlab bench disks --cold`, on [the modelled disk](slow-disks.md), with both sides and the lab on four cores of a busy machine. Mail averages 180 KB, and 124 as stored.

| 12,000 messages in 30 mailboxes; three runs | | the limit |
| --- | --- | --- |
| the move, MB/s | 107; 116; 116 | 150, less five fetches a second |
| FETCH p99 beside it, ms | 139; 26; 25 | |
| ack p99 beside it, ms | 151; 31; 35 | |
| requests to the cold disks by 50 deliveries, 400 changes of flags, and a first listing of 400 | 0 | 0 |
| mbsync of 400: requests for each message | 0.20; 0.32; 0.20 | 0.12, at 1 MiB a request |
| and seeks | 0.017; 0.030; 0.013 | |

| mbsync, with each change by itself; 6,000 messages | requests a message | seeks |
| --- | --- | --- |
| repacked, and read-ahead only for strict neighbours | 0.44; 0.39; 0.26 | 0.097; 0.057; 0.018 |
| read-ahead for a client that stays within 4 MiB | 0.25; 0.33; 0.25 | 0.018; 0.049; 0.012 |

An account there has 50 MB in one wave. A real one has a few megabytes in each, and the first three reads of each stretch come before any read-ahead, so expect more.

## What we got wrong
- We took the first figure for mbsync, 1.67, for a fault of the order, and changed the read-ahead for it. A trace showed that the mail was in order, and that [the gate](a-volume-may-die.md#what-we-got-wrong) added a seek to each read.
- The look at each volume's label, once a second, showed as one request in every row, as the lab empties the cache. A label is now read only if its file has changed.
- Deliveries asked every volume for its free space, 50 times a second. They now use the last answer of a cold one.
- After a start, the zeros that fill a last page counted as garbage. So a small segment was rewritten at each start, and the next backup copied it again. The test of that saw it only if collection came before its backup.

## Left
- A rebuild, a seed, a restore and collection make hot mail young again. That only delays it.
- A restore spreads mail by free space, as a backup has no ages.
- A body for several accounts lies with one of them.
- Large bodies move one at a time, with two syncs each.
