# The outbox in pages

A start can't trust [the outbox](damaged-metadata.md), so it writes a new base, and until that is done each account's first step copies its whole backlog.
Both did so in one piece, at 4 to 5 KB of memory a line ([LX1](bugs/LX1-a-start-held-a-whole-backlog.md)).

A base is renamed into place, so it can simply have many copies for an account, each after the last. The first step is harder. Its copy makes all earlier ones void, which was safe only because it was one frame.

| for the first step | |
| --- | --- |
| Wait for the renewal | The simplest. But that takes as long as all accounts' backlogs, and on a full disk it never ends. |
| Copy only the end of the log | No wait. But if the outbox is damaged, or of another log, a client is answered on the strength of lines that are on the disk once. |
| Plain pages | A crash after the first would leave the rest of the backlog with no second copy. |
| Encode page by page, into one frame | Still some hundred bytes a line, several times over, and whoever reads it loads it whole. |
| **A series of pages, which counts once it has ended** | Chosen. It costs one field. The step waits for a sync every 16 pages. |

A copy's deleted mail was found by going through the bin from its end, which for each page would take the square of the deletions. So it follows in pages of its own.
A start on a full disk keeps 16 bytes for each line, where it kept the lines.

## Results
Anonymous memory, and the time from the start to the 250 of a delivery to that account, after a MOVE in an outage. The limit was 512 MiB, and the cores were busy. Two runs with pages, and one without.

| messages | in one piece | in pages |
| --- | --- | --- |
| 200,000 | 810 MiB, 12 s | 89 and 91 MiB, 4.5 and 4.6 s |
| 600,000 | 3,336 MiB, 28 s | 179 and 180 MiB, 12 and 11 s |

We did not trace what still grows. Pebble's cache and memtables fill as more is read and written, and have their own bounds.

## Wrong guesses
The bug's report named only the renewal. Any client or link reaches a large account before the renewal has ended, so the first step's copy would have been left as it was, and the script, which does neither, would have held.
