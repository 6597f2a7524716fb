# A rebuild in slices

## The problem
An account that is too large for a snapshot is rebuilt through the log. Three of its steps grew with the account: emptying the old disk's records and dropping the doubted facts ([LX8](bugs/LX8-an-old-disk-loads-a-whole-account.md)), and trimming the log ([LX4](bugs/LX4-a-rebuild-loaded-every-tombstone.md)).

## Emptying
| | |
| --- | --- |
| One step that keeps no record in memory. | Not built. Its batch alone is hundreds of megabytes, and the wait stays. |
| First the views, and then the facts. | Not built. It writes each message twice. |
| **Each message with its entries, while the account is still stale.** | Chosen: 820 MiB and 27 s became 306 MiB and 1 s. No new state is stored, as a half-emptied account is like one whose last rebuild broke off. `Empty` is unchanged, and takes what is left. |

Entries above the agreed UIDNEXT stay until that last step. After a new link the old disk reports them, and a gap there would pass for a rollback.

The doubted facts need no slices of their own. One that the peer's fact repeats has nothing to give to a rescue, the bin or a restore, so it goes then.

## Trimming
| 600,000 tombstones | the sound side | a delivery's wait |
| --- | --- | --- |
| As it was. | 881 MiB | 8.8 s |
| Let go of each record. | 408 MiB | 2.6 s |
| **And one reminder for them all.** | 288 MiB | 2.2 s |

Each is one run. A trim that stops short would leave the account dirty, and each further round would read the rest of the log again.
To read no tombstone at all, every reader of an escape would have to know that it has lapsed, and its body would be kept for weeks. That was not built.

## Marking an outage's deletions
Those that the lost disk had not stored must count as unheard before an old disk's first line is merged ([CR6](bugs/CR6-mail-deleted-in-an-outage-took-the-survivor-past-its-memory.md)). Each figure is the survivor's memory and a delivery's wait, in one run with 512 MiB.

| | 250,000 | 750,000 |
| --- | --- | --- |
| One step that keeps only a page of records. Its batch still grows. | 421 MiB, 3 s | 677 MiB, 26 s |
| **A stretch of the log in the head,** which marks each tombstone as it is read. Slices then write them. | 353 MiB, 1 s | 433 MiB, 5 s |

The stretch could stay in the head for good, as pins do. But a snapshot carries records as they are stored, and 1.3.0 would not know to apply it.

## A busy account
Slices bound a step, but not a wait. A poll of 600,000 messages took 24 s on the survivor ([CR8](bugs/CR8-a-survivors-poll-took-a-round-trip-for-each-thousand-messages.md)). Each row is one run, on busy cores.

| | the poll |
| --- | --- |
| Larger parts, or a frozen view. | Not built. The first only divides the round trips, and the second keeps a snapshot for each slow client. |
| Wait again only if the log has more than new mail. | Not built. One STORE in another session brings the wait back. |
| **Wait again only for an entry above the modseq of the last wait.** CONDSTORE already promises that the others are unchanged. | 8 to 13 s |
| **And the same for the steps of the survey,** which show nothing. | 4 to 6 s |

We first blamed those 8 to 13 s on the rebuild's slices, which every step did. That was wrong: timing each look showed 0.5 s for the 600 parts, and 0.3 s for each of the survey's 37 steps.
But the guess found [DD5](bugs/DD5-each-delivery-did-a-slice-of-the-rebuild.md). With one worker doing the slices, a delivery waits for one of them, and not for one for each delivery ahead of it: 0.5 s at most, where it was 3.
To drop a question about scripts once its asker has gone was not built, as its step is now short. The simulator doesn't play these two rules.
