# Rationing the reserve

Bodies stop at the reserve, but metadata had no limit short of [Pebble's last log](full-disk.md). Users' own changes could get there, and a side in that state
leaves the link and deletes nothing ([LX6](bugs/LX6-an-outages-changes-took-the-reserve.md), [LX7](bugs/LX7-copies-took-a-full-pairs-reserves.md)).

## Options
| | |
| --- | --- |
| Refuse COPY and CREATE once mail is deferred | MOVE and STORE fill the log and the outbox as well, and most clients delete by a COPY or MOVE to Trash. |
| Let a full side link only to send | A confirmation is a write, and so is the join before it. It would be a third kind of link. Not built. |
| Give up the outbox, or the spare logs | The first is the second copy of an outage's mail. The others are what a start on a full disk runs on. |
| Have the peer refuse changes too | One full disk would stop the users of a sound side. |
| **A line of free space for each purpose** | Chosen: `body.Ration`, asked in `call.change`. A change that says nothing of itself counts as freeing nothing. |

| purpose | leaves, of a reserve of 512 MiB | of one of 70 MB |
| --- | --- | --- |
| frees nothing | 256 MiB | 61 MB |
| COPY or MOVE to Trash, clearing `\Deleted` | 128 MiB | 52 MB |
| a deletion, in an account with over 8,192 changes that the peer lacks | 64 MiB | 35 MB |
| any other deletion, a legal hold, a revoked right | nothing | nothing |

Below its line a change is still taken until a 64th of the reserve, and at least 2 MiB, has been written. So another program that fills the disk for a while stops only mail, as before.

## Wrong guesses
Both were found by a harder script than the bugs': 150,000 messages on 560 MB, with COPYs and then STOREs until they are refused, and then the deletion of everything, linked and apart.

- We first drew the lines at a half and a quarter on any disk. The bugs' scripts held. But Pebble takes room by the log, the flush and the compaction: apart, one COPY of 10,000 took the free space from 41 MB to none.
  So a small reserve keeps more.
- We first let every deletion pass. Apart, the EXPUNGE of 150,000 copies then hung on a disk with no room: a copy's deletion frees no body, and writes a tombstone, a line, a record in the bin, and those again in the outbox.
  With the third line it is refused with 26 MB or more left, and the sides link.
- The grace had no floor at first. On the 230 MB disk of `TestADiskThatIsKeptFullStopsNoServer` it ended after 417 changes, where the manual promises a thousand.
