# Deleted mail on both disks, and purged mail on neither

**The problem.** Each side filled its bin from what it saw, and nothing compared the two. So one new disk lost deleted mail (RC6), a side that had been away had wrong flags and times (ST8), and a purge missed it (ST13, OP9, S35).
The options were weighed by reading. None was measured.

## Copies
| option | why not |
| --- | --- |
| Treat every bin as a held one: offer each on every link | It reads all deleted mail at each new link. A catch-up must cost only what has changed. |
| Compare the bins' tallies on each link | A side's age leaves out its downtime, so after one outage most tallies differ for 14 days. |
| Send the whole message with its tombstone | Deleted mail would hold up live mail, and a rebuild would still have none. |
| List an account, on disk, when its bin may lack something | Chosen. |

The rules list it for a tombstone of mail that this side never had, for a record without its body, and at the end of a rebuild. Once all live mail has crossed, `bincatchup.go` reads the peer's bin from the earliest deletion that it has missed (TB7), and fetches the bodies.
It leaves out what has expired or given way here, or the two would undo each other. Status calls the pair safe only afterwards. `undelete` doesn't wait, as it reads both bins.

A record whose body is still to come is kept, and counted. Leaving it out would lose it if the peer's bin were then lost, though a backup might supply the body.
Copies go to the end of the bin, which expires from its start. So after a rebuild some deleted mail can stay for up to twice `keep_deleted`.

## Purges
| option | why not |
| --- | --- |
| Wait for the backlog before the call | It cures only ST13. |
| Pin the tombstone, and have it name the body | Tombstones are found by identity. A rebuild bins its doubted mail last, and needs to ask by body. |
| One stamp for the account's last purge | An old disk would drop unrelated mail, of which it may have the only copy. |
| A note for each purged body | Chosen. Notes already cross in order, and are in rebuilds, backups and the outbox. 1.1.0 stores them unread. |

A note takes only copies that were deleted before it, by the deleting side's clock, and never one whose deletion knew of it. A copy in another folder that its user deletes later can still be undeleted.
Under a legal hold a note takes nothing, though the purge may be older: setting a hold again gives it a new stamp, so their order proves nothing.
Notes move with an account, and keep their stamps (RJ2). The call stays, for a peer with 1.1.0 and to tell a running move.

## Purges that have lapsed
Notes are kept for good, at 95 bytes each, so a nightly purge of Junk grows without end (TB4). In an attempt that we undid (586fe650), each lapses after `keep_deleted` and a retry window. A rule against lapsing in an outage proved needless, as nothing is pruned until the sides have caught up. This leaves the disk which is older still.

| option | why not |
| --- | --- |
| Let it keep what it has | A backup of three weeks ago would bring purged mail back (S35). |
| Bin nothing from before the last lapsed purge | A rebuild doesn't know when its doubted mail was deleted, only when it came. With nightly purges it would keep none that is older than 14 days, even from yesterday's disk. |
| The same, but only on a disk that had not heard of that purge | Chosen. The disk finds that out as its peer retells the stamp. It then copies the peer's bin, as in any rebuild. |

Such a disk keeps the deletions that it never got to tell, and all under a legal hold. A replaced machine's host can't tell what that had heard of, and takes nothing that was deleted before the stamp.

An independent test broke that in three ways within half an hour (DS2, DS3, DS8). One stamp can say neither which mail was purged, nor whether a disk had heard of it. So purged mail came back, and other deleted mail was dropped. The notes cost less than that.

**Not done.** The simulator runs these rules, but its judge doesn't compare bins. One run on real processes took 2,616 deliveries, and deleted nearly all, through an upgrade from 1.1.0, two kills, a partition and two new disks. `export --deleted` had each once, and neither of two purged ones. It had no move and no damage.
