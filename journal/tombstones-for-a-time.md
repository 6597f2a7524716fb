# Tombstones for a time

A tombstone went once the peer had it, or ten minutes later for an old delivery. Any older copy of a side then passed deleted mail off as new ([BK1](bugs/BK1-an-older-copy-revived-deleted-mail.md), O9, GR1). A review of 43dbbf6a saw that those had one cause.

| option | outcome |
| --- | --- |
| Infer a deletion from a message's absence on the later disk | Tried twice, and undone: it lost mail (FB1, and O9's page). |
| Take deleted mail as the proof | Gone after `keep_deleted`, or on a full disk (GR1). |
| Keep tombstones for good | Metadata never levels off. |
| Keep them for the retry window | The review's trial. It turned all three scripts, but backups are often more than a week apart. |
| **`keep_tombstones`, 30 days from the agreement** | Chosen. It is only a later date on the reminder that each tombstone had already, so it adds no write. A new value counts for later deletions. |

Each has eight bytes of its message's hash, which tell it from a namesake. A rebuild or a move starts the 30 days again.

## Late deletions now count
That is the risk. A gap brings a message back beside its copy, the user deletes the copy as a double, and the right disk then deletes the other. So mail stays if another copy of its bytes was deleted later than the late disk's deletion. The trial read the whole account for each batch to see that. It is now read once, and kept up while the account is open. A late disk's own deletions are left out of that list.

## Beside 1.2.0
- It prunes first, and gives a repeat the identity of our tombstone. `comesAgain` and the fix for RP5 were made for that, but for minutes and not weeks.
- It lacks the rule above, so a late disk offers it only the tombstones that it would have kept too.
- Its tombstones have no hash. We add that if we had the message, and otherwise count it as a deletion of any bytes, which keeps mail.
- It reads a snapshot as if every delivery were pinned, so beside it all are.

## Pins
A lost disk may hold another attempt at a delivery, so a rebuild pinned them all, for good ([RT2](bugs/RT2-a-rebuild-pinned-every-delivery.md)). But it can have none that is over a retry window older than the last time at which we had all its changes. Pruning has always rested on that.

- The review proposed the account's last agreement as that time. For an idle account that pins its last week of mail, however old. So the side notes the time, on a sync that is due anyway.
- **Wrong guess:** that the source alone pins. The rebuilt side took every retold delivery for a new one within the window of a loss, and pinned it again. The simulator's comparison of a rebuild through the log with one from a snapshot showed that at seed 3.
- **A hazard that the old pins hid** (seed 150): one side prunes an unpinned tombstone just after a rebuild, and takes a repeat, which is pinned. The peer's tombstone then doesn't give way, and only the dates save that mail. So no tombstone goes for a retry window after a rebuild. The simulator's act that prunes by force now obeys that; before, it met only pinned ones there.
- **Cost, not measured:** a snapshot takes unpinned tombstones one by one, as each needs a reminder, and not in bulk.

## What it costs
`twinlab bench churn` runs 90 short days with side b down from day 45 to 53, on four shared cores. The figures are the means of days 40 to 45, and of 85 to 90.

| run | tombstones lasted | metadata, early and late | disk in use, early and late | a tombstone |
| --- | --- | --- | --- | --- |
| 270,000 messages, beside builds that slowed its first half | 23 days on average, more towards the end | 18.0 and 20.3 MiB | 109 and 113 MiB | 275 bytes |
| 180,000, with less beside it | 26 days | 13.1 and 12.2 MiB | 62 and 59 MiB | 209 bytes |

In the second, metadata rises until day 30, and is level from there. A tombstone's figure includes what awaits compaction. Metadata is a fifth of the disk there, as the messages are small and last a week, while their tombstones last a month. Of the mail that passes in 30 days it is far less: at 110,000 deletions a day, a pair has 3.3 million tombstones, or 0.7 to 0.9 GB (extrapolated), for 600 GB of mail at 180 KB each.
