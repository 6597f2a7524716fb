# Making summaries ahead

## The problem
Each side made [its summaries](summaries.md) when its own clients first asked, and stored them under the body's hash. So after a failover the first listing read every body.
On a warm store of small mail that was only 2.6 to 2.9 times a repeat, which hid it. `twinlab bench old --rows listing` measures it cold: side a lists 10,000 messages (ENVELOPE and BODYSTRUCTURE), b is restarted with nothing cached, a is killed, and b lists them twice.

These are single runs on three cores of a **busy machine**. Trust the bytes and the server's CPU. The times include the client's parsing.

| store | | read, MiB | CPU, first / repeat, ms | time, first / repeat, ms |
| --- | --- | --- | --- | --- |
| 40,000 messages of 75 KB | 294e0dbc | 650 | 2,610 / 80 | 4,790 / 361 |
| | now | 2.7 | 90 / 80 | 254 / 401 |
| | again, with an eighth of a core | 2.6 | 110 / 40 | 178 / 149 |
| a million small ones | 294e0dbc | 70 | 3,520 / 60 | 14,297 / 252 |
| | now | 2.2 | 130 / 70 | 575 / 170 |

The floor is a repeat and one sequential read of the summaries and entries, which is about what is left. Warm, in `bench herd`, the ratio was 1.2 in one run.
The two halves below were not measured apart. By arithmetic, summaries under their hashes would cost a block of 8 KiB each once a server has many: 160 MB for this folder.

## The design
- **Only what clients list.** A request for the summaries of eight messages or more notes its folder, kind and lowest UID. The sides tell each other, and both make those summaries and later mail's.
  A webmail's page of the newest fifty therefore costs fifty. The notes are in memory: a side that restarts gets them back from its peer, and after both have, the next listing restores them.
- **Off the paths that matter.** A change to an account that nobody lists costs one lookup in a map. One goroutine does the work, and neither it nor the notes move during a catch-up.
- **A folder's lie together,** by internal date, which a promotion keeps. A small record under the body's hash says where, so that erased mail still leaves none.
  An account has one for all copies of a body. A copy in a second folder pays two random lookups, and moved mail's is moved in the background.

## Options
| option | verdict |
| --- | --- |
| Make all at delivery | A quarter more CPU on both sides, for mail that nobody lists, and nothing for old mail. Built later, [only where a disk seeks](slow-disks.md#summaries). |
| Send the summaries to the peer | Spares it the reading, but takes some 600 bytes a message of the link, and needs a catch-up of its own after a partition or a new disk. Not built. |
| Key them by UID | Needs no sorting, but a million copies of one message would store a million summaries. Not built. |
| Half of a core for the work | Built first, and the table's runs had it. After `bench bully --attacks threads` the pair kept 1.4 cores busy for a user who had left, where 0.5 is allowed. |
| An eighth, with a burst of 1 s (chosen) | 0.08 cores after that attack. |

## What it costs, and what is left
- The peer spent 2.2 s of CPU on 10,000 messages of 75 KB, and 1.4 s on small ones, from a cold disk. New mail in a listed folder costs both sides such work, up to that eighth of a core. Its effect on the top rate of deliveries was not measured.
- A failover within some 20 s of that first listing finds the work unfinished. A folder that nobody has listed is as slow as ever the first time.
- New mail is followed only in INBOX and an account's eight folders that were listed last.
- Summaries of disk format 5 are not used, and [the first collection deletes them](bugs/X70-old-summaries-stayed-after-the-upgrade.md).
