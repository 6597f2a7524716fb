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
