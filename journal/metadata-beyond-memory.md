# Metadata beyond memory

**The problem.** A review of 43dbbf6a held each side to 570 MiB, page cache included. A catch-up took 3.4 to 4.8 times as long with 20 million messages as with 2 million.
Each message cost the side that caught up seven reads, mostly for keys that aren't there: its body's entry, and its own identity in several forms.
Pebble's filters would rule those out. But they had every key and took a fortieth of the tables, so [they had been turned off](new-bodies.md#lookups-that-miss) for the last level.

## Small filters
A message has some seven keys, and only two are ever looked for in vain. [A filter policy of our own](../internal/storage/meta/filter.go) leaves out the rest, and answers "maybe" for them.
The filters are now a 112th of the tables: 21 MB for 8 million messages. They are written with each table, so there is nothing to keep in step, and they work from the first moment after a start.

| not built | why |
| --- | --- |
| A filter of bodies that is only in memory, for any size | Filling it reads the whole index, about 1 GB here, and a catch-up follows a start at once. |
| One for each account's identities | Filling it reads all the account's messages, for five lookups. Keeping it in the head rewrites it with each delivery. |
| A flag in the head that says "no notes" | The tables' filters answer that too. |

The store had 4,000 accounts, with 0.8 million messages (231 MiB of tables) or 8 million (2,246). Each side had 450 MiB, and both shared four cores and a busy disk. The backlog was 20,000 messages, under live load, from a cold start.
"Before" is the same build with the last level's filters off in the large store, as they were in the review's. These are all the runs but a first, which shared its cores with the making of the store.

| | safe, s | over the small store | side b: read calls; MB from disk; CPU, s | a side alone: deliveries a second |
| --- | --- | --- | --- | --- |
| small | 1.79; 2.06 | | 20,000; 250; 3.2 | 4,700; 4,600 |
| large, before | 6.28; 9.47 | 3.5; 4.6 | 123,000 to 136,000; 1,300; 10 to 14 | 2,600; 2,200 |
| large, small filters | 2.12; 3.08 | **1.2; 1.5** | 25,000 to 28,000; 190; 4 to 6 | 5,300; 4,700 |

The floor is the small store's count of reads, which a cold start makes at any size. We are a third above it.

Tables of formats 4 to 6 keep their whole filters. Those are read if they would fit the cache. Otherwise such a table does without until it is rewritten, much as before.

**What is left.** The filters fit the default cache up to about 80 million messages, and one of 1 GiB up to 260 million. Beyond that they are turned off as before.
They also share the cache with the memtables. With 400 MiB a side, about 36 MiB are left for blocks, and the large store took 2.7, 4.4 and 6.0 s against one run of 2.0. The disk was very busy in the slower two, but reads also rose to between 33,000 and 40,000.
That is the review's proportion of filters to cache, so its own size may miss 1.8. It was not run.

## Side by side
What remains is a few blocks for each account, which a few workers wait for one at a time. So [sixteen goroutines](../internal/replication/replica/ahead.go) read the first blocks of the accounts that wait for a worker.

| large, 400 MiB: safe, s | without | with |
| --- | --- | --- |
| each small read of a table delayed by 0.5 ms | 9.8; 15.0 | 4.5; 5.9 |
| the disk as it is | 6.0; 2.7; 4.4 | 5.4; 6.3; 4.0; 7.8 |

On the quick disk it gains nothing, and costs reads: some blocks leave so small a cache before their turn. So it now times itself, and while an account takes under a millisecond it reads only one in 32. That last form was not timed.
The first form sought four keys with one iterator, and doubled the bytes that were read. We take it that Pebble saw a scan, and read ahead.
