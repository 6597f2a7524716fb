# The upkeep of a large store

The review of 50b7ed17 found four background jobs that suit 100 GB and fail at 40 TB: the search for missing files, the scrub, the reserve and collection.
All times here are from three cores of a busy machine, which both sides and the clients shared. Figures for 40 TB are arithmetic.

## An idle server
It listed the folder of segments each second: 41% of a core at 300,000 files.

| option | verdict |
| --- | --- |
| Rest 50 times as long as a listing takes | Still 2% of a core, and a missing file goes unnoticed for 20 s even on an idle server. |
| inotify | Costs nothing on a busy server too. But its queue can overflow and the tests' file system lacks it, so the listing would stay beside it. Not built. |
| List when the folder's modification time changes | **Chosen.** |

At 300,000 files on tmpfs a look now takes **2.9 µs**, where a listing took 0.85 s in the same run (`BenchmarkDropMissingAmong300000`). That is one `stat`, the least that a poll can cost.
Two changes within one tick of the file system's clock leave the same time, so each change is listed once more, a second or more later.

An idle server misses a file within a second. A busy one changes the folder itself, so it rests 20 times as long as each listing: at most 5% of a core, and 8 to 17 s of delay at that size.
The files that take new mail get a `stat` each second regardless, and a read notices a missing file at once. Up to 1,000 files are listed every time, as before.

The other timers, by reading them:

| timer | what grows | now |
| --- | --- | --- |
| Collection's pass | one count in memory for each segment | Hourly. On a nearly full disk it was every 20 s, and is now 20 s for each TiB. |
| Tombstones, deleted mail, the witness, status | nothing: counters, or a seek to what is due | unchanged |
| The survey of Sieve scripts | every account, once after a start | Unchanged. With 100,000 names a server took 7% of a core for about half a minute, and 1.2% after that. |
| Autoexpunge, a fleet's search for stranded mail | every account | Unchanged. Each rests in proportion to its work. |
| The scrub | everything, on purpose | see below |

## The scrub
At 8 MiB/s, 40 TB take 55 days. A pace of size over interval would still be late, as the old pace slept for each byte *besides* the time that the work took.
So the scrub follows a timetable. It weighs its four stages (tables, accounts, index, bodies), and rests only while it is ahead of a straight line that ends at four fifths of the interval.
A wrong weight makes the pace uneven, and not late. It never rests more than it did, so a small store ends as early as before. After an outage the line is drawn anew, at most three times as steep.

There is no ceiling but one reader: an interval that is too short keeps it reading. The `scrub` row of `twinlab bench old` sets one second, so it now measures that worst case.

## verify
It reads and checks 32 runs of 512 KiB at once, and reports them in order, so one place still says what is done.

It resumes only with `--resume`. By default, a verify that was interrupted last month would vouch today for mail that it has not read since.
A run has one name on both sides, so a side that had finished doesn't start again. The accounts are compared 64 at a time with no single place, and an interrupted verify begins that stage again.

`twinlab bench old --rows verify`, both sides, cold, old and new in turn:

| store | before: s (times a plain read) | after | CPU s, after |
| --- | --- | --- | --- |
| 8,000 messages of 180 KB | 3.38 (1.83); 4.36 (2.91) | 3.05 (1.65); 2.28 (1.31) | 6.2; 5.8 |
| 300,000 of a header and one line, in 5,000 accounts | 6.75 (23.6) | 6.91 (21.9) | 17.8 |

The target was 1.5. Large mail met it in one run of two: unpacking and hashing take 2.7 CPU seconds a GB, so three cores can do no better than 1.1 on this disk. More cores were not tried.
**Tiny messages miss it by far**, and parallel reads gained nothing there. A side spends 30 µs on each message, comparing accounts and checking it, where reading its 650 bytes takes half of one.
Testing only the blocks' checksums would be cheaper, but the scrub is what compares a copy from the peer with its id.

## The reserve
Compaction holds old and new tables at once: 3 GB of metadata overshot by 1.8 GiB in a rebuild. The reserve is now half the tables' size, at least 512 MiB, and at most an eighth of the disk.
That is 33 GB for 220 million messages. A share of the *disk* would be simpler, but 1% is 400 GB there, and too little for a store of small messages.
The ballast still goes by the first 512 MiB: dropped at a quarter of the new reserve, its blocks would go to whatever is filling the disk.

## Collection
A segment is still due once a fifth of it is garbage, as the manual says of erased mail. While there is room, collection copies at most a seventh of the store a day (66 MB/s at 40 TB), or 8 MiB/s if that is more.
It saves up an hour of that, so nothing changes until 28 GiB are due together. Segments with nothing live are removed at once.

The order was by live bytes, which put a small file that is mostly live before a large one that is mostly dead. It is now by the live share: a byte copied frees four at 80% garbage, and a quarter at 20%.
A full disk keeps the old order, as each file must make room for the next. Over 75% there is no budget, or deleted mail would give way to garbage.

The cost is that erased bytes can wait in that queue. Exempting each segment with erased mail would void the budget, as a segment mixes hundreds of accounts.
Instead a segment that has waited a week goes regardless. A restart begins that week again.

The budget spreads the copying, and doesn't lessen it: an even 25% of garbage still costs three bytes for each one freed. It was tested on a fake clock, and not with 28 GiB.
