# The mail log

**Problem.** A delivery, a login, an expunge and a folder's deletion wrote nothing, so "where is my mail?" and "who deleted it?" had no answer. A side must still take
20,000 deliveries a second, and a blocked standard error stopped whoever logged next.

## Who knows what happened
| option | verdict |
| --- | --- |
| The front end reads the messages before it deletes them. | An extra read, which may wait for the peer. It can differ from what is then deleted, and DELETE would have to number a folder to list it. |
| Log from the replication log, on both sides. | That has no client, and a tombstone has no content. |
| The rules note each deed while a command runs (`merge.Watch`). | Chosen. It is exact, stores nothing, and any front end gets it through its context. |

## The Message-ID
Storing it would add some 60 bytes to every message's fact, for the log alone. A delivery finds it in the bytes as they pass. For a change, one goroutine reads
the header after the command has been answered: a deleted body stays on disk until it is collected. Every line also has an `id` from the content's hash, so it can do without.

## Not waiting
All lines go through one bounded queue. The mail log's are written together every 10 ms. For others the caller still waits, for up to 50 ms, so that an audit line or a last word
comes before what follows it; after one such wait nobody waits until the log has caught up. I first meant every write to rest for a few milliseconds, but `slog` holds its lock while it
writes, so that would have limited all ordinary lines to a few hundred a second.

## What it costs
`go test -bench . ./internal/frontend/maillog` gave 2.8 µs and 520 bytes for a delivery with 30 header lines: at 20,000 a second, 6% of one core.

`twinlab bench steady --duration 4s --mean 8192 --dir /dev/shm`, alternately with `--config mail_log=false`, on 32 cores that others kept at a load of 48 to 68:

| | deliveries a second | CPU seconds for 1,000 |
| --- | --- | --- |
| with the log | 18,224; 21,571; 34,268 | 0.558; 0.535; 0.537 |
| without | 26,384; 24,643; 31,346 | 0.557; 0.534; 0.537 |

The rates follow the other load too closely to compare. The CPU is the same, and 20,000 a second is possible with the log on. Both rows include noting the deeds and finding the Message-ID.
