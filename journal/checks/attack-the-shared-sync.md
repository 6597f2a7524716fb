# The attack on the shared sync

New mail's body is synced beside Pebble's log, and a start drops the log from the first torn body. Somebody who didn't write that looked for two failures: an acknowledged change is dropped, or a record survives without its body.

## What broke
[D71](../bugs/D71-a-lost-body-passed-for-a-torn-one.md): after a power cut, a lost volume or an unreadable sector passed for a torn write. A file that is deleted or silently changed still can, and the peer then has the changes.

## Runs
| what | runs | result |
| --- | --- | --- |
| Power cuts at random writes of a simulated disk, keeping 0, 45 or 90% of what was unsynced. Six clients, each body sent twice, two volumes, a checkpoint, a flush and seals. Four crashes in a row. | 41, and one under `-race` | Held. Without the start's check it fails 5 of 5. |
| A power cut at the acknowledgement, and the segments deleted, with each side as taker and as home. | 60 | The start dropped the log's end in 29. The pair converged with all mail each time. |
| `twinlab chaos --seed 70 --faults power-cut`, on ext4, 150 s. | 1, with 23 cuts | No violation in 64,898 events. |
| `--seed 71`, 170 s, with power cuts, kills, lost segments, damage, and full, hung and old disks. | 1 | No violation in 90,721 events. |
| SIGKILL under eight senders, the last three while apart, with the volumes swapped before every third start. | 24 kills | All 5,504 acknowledged messages were on both sides, once and whole. No start dropped anything. |
| A kill and a catch-up, with 50b7ed17 as the peer. | 1 | 140 of 140. |

## Only read
- A collected body can't pass for a torn one, as a sync with a frame comes before each removal. A moved one is looked for on every volume.
- A log that was flushed long ago can have only later logs without a sync dropped.
- An ingest goes through the log or the manifest, so it is behind the note or the bodies' sync. No run aimed at that.
- A slow volume now holds up each sync that has new mail, and so a STORE that shares it. That was not measured, and neither chaos run judged waits.

## Changed tests
| test | verdict |
| --- | --- |
| `TestPowerLossAtEverySync` | Stricter: it also fails on any listed loss. |
| `TestSyncsInSeries` | As strict: the counts are still exact, and are the design's. |
