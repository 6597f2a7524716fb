# Volumes

## The problem
All mail lay in one folder, so 40 TB needed RAID or LVM, and the metadata could not have an SSD to itself. The review of 50b7ed17 tried a link from `bodies` to another disk.
That worked until the disk was not mounted, and then cost UIDs and mail ([M60](bugs/M60-an-unmounted-bodies-folder-cost-its-messages-their-uids.md)).

## Where a segment lies
| option | |
| --- | --- |
| The index names the volume. | Moving a segment rewrites an entry for each message, a backup fits only its own layout, and swapped mount points matter. |
| A hash of the segment's name chooses it. | A new volume moves most files, and a full one can't be passed over. |
| **Nothing names it: the start lists every volume.** | Chosen. The start listed the folder anyway, and names are random, so they never clash. |

Only the third was built. Retiring a volume is then a copy of whole files. Collection could have done it with no new code, but it writes the index for each message,
leaves large records where they are, and gives the next backup all that mail under new names. It is used only for a file that can't be read.

A crash in a move, or a copy by hand, leaves one name on two volumes. Length can't say which to keep, as segments are lengthened with zeros ahead of their writes, and cut later. The last byte that is not zero can.

## A start that finds something amiss
An empty data folder starts, and is refilled by the peer. That is harmless, as it touches nothing on the disk that is not mounted. With two disks it is not:

- Without a volume, a side that is alone hides those messages, and writes new ones where the disk will cover them.
- Without its metadata, or with older metadata, it collects the bodies that only the right metadata knows. Those may be the mail that never reached the peer.

We weighed starting anyway, in a state that neither hides, writes nor collects. That is a side that does nothing, with more rules. So the start is refused, and `twinbox volume accept` is the operator's word that the disk is lost.
What follows is old code: missing files are repaired from the peer, and unknown ones are read as after damaged metadata.

Older copies are told by a stamp, which rises at each start, each stop and once a minute. Labels are written before the roster, so a label may be one ahead. Metadata that is older by less than that is told by the witness.
At first `accept` could not see that finding, and refused the very command that the server had asked for. The refusal now leaves a marker.
The roster is a file and no record in Pebble, as a recovery needs it when Pebble can't be read. A backup has neither, so it fits any layout.

## Bandwidth
Each volume adds two writers and its own depth of queue. A new segment goes to the volume with the fewest bulk writes under way, and lots weighted by free space settle a tie.
`verify` reads two segments ahead for each further volume, with a bound on the readers of each.

On a fake clock, with one head for each volume and a second for each read or sync, 150 MB took:

| | one volume | four | gain, of a possible 4 |
| --- | --- | --- | --- |
| bulk writes, s | 38 | 10 | 3.8 |
| a scrub at full speed, s | 300 | 80 | 3.75 |

Three runs gave the same. It has **not been measured on real separate disks**, or with segments of full size. The background scrub reads ahead in the same way, so with several volumes it begins with a burst.

## On real processes
One run, with both servers on two cores and one busy disk, and 30,000 messages stored as 657 MiB on two volumes:

| | |
| --- | --- |
| A volume of 333 MiB is replaced by an empty one | 335 MiB crossed. 4.4 s from the start until OK. |
| Both volumes are retired | 7.3 s from the start. |
| They are retired again, with ten kills under deliveries | `verify` repaired nothing, all 32,368 messages were there, and the first 30,000 had their UIDs. |

## Left as it is
A start without a volume is no longer refused, and the first, third and fourth of these have changed: see [a volume may die](a-volume-may-die.md).

- A lost volume is repaired from the list of losses, in the order of content ids. From spinning disks that is a seek a message. The rebuild's stream would be quicker, but it offers every body.
- The peer's side of a rebuild reads few segments at once, so it may not keep many volumes busy.
- A volume that hangs while other disks answer looks like a long queue, so its side leaves the link after 15 leases, and not after one.
- A failed sync on any volume stops the server.
- Mail is not evened out when a volume is added, except to make room for the metadata.
