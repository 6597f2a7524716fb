# The CPU of a delivery

Flat out, a replicated delivery cost 0.78 to 0.85 ms on both sides together, and an eighth of Dovecot's is 0.72. The profile had no peak, but three
of its larger parts were waste: zstd missing the cache, the index being asked about bodies that were new, and goroutines growing their stacks.

One build's runs differ by more than most changes are worth. So for small ones we ran the builds at the same time on one machine, where both suffer alike,
and divided each part of a profile by SHA-256's, which costs the same for every message. The figures in µs are scaled in that way, from one such run.

| option | what it did | |
| --- | --- | --- |
| The C zstd library, at level 1 | Packing, 76 to 47 µs. Ratio, 1.432 to 1.437. | kept (c5cb88c) |
| A Bloom filter of body ids in memory | Storing and finding a body, 53 to 29 µs. | kept (fdeec0f) |
| Reusing the goroutines that store the peer's bodies | Growing stacks, 10 to 3 µs. | kept (b2819e3) |
| No file name for each sync, map for each pin, or shared channel for each delivery | 2% less, over ten pairs. | kept |
| A packer for each CPU when busy, where one went from cache to cache | 1% less, over the same. | kept |
| The C library for decoding too | 1% more to 1% less, in three pairs. | no |
| Profile-guided optimisation | 1 to 4% more in three pairs, and 3% less in one. A cold build takes 3 minutes of CPU. | no |
| Memtables of 8 or 16 MiB, not 32 | 2 to 5% less in nine pairs, at only 5,000 a second. | no: more flushes, and untried on a full catch-up |
| Huge pages for them (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | Their skip list, 52 to 40 µs; 2% in all. | the host's choice |
| `GOGC` of 200 or 400 | Within the noise, for 70 to 250 MiB. | no |
| `GOMAXPROCS` of 4 or 2 on 8 cores, at 3,000 a second | Nothing with 4. With 2, 10 to 30% less, but acks several times as slow. | no |

`BenchmarkCodec` had hidden the first: with its 256 KiB table always in the cache, the Go encoder is only 9 µs behind. It remains for builds without
cgo, which cost 4 to 10% more, so `make static` now links cgo in. Every build decodes with the Go library, and nothing compares the two sides' records.
The peer still decodes and hashes every body, which is 11% of all: only that would catch a fault in the encoder.

The filter is rebuilt by the collector's scan, which was there already. Until the first one after a start, the index is asked as before. (That scan [has since gone](old-store.md).)

## Before and after
`twinlab bench steady`, 960a287 against all that was kept. Other work shared the hosts.

| | figure | before | after |
| --- | --- | --- | --- |
| 8 cores and a disk, in turn | CPU s per 1,000 | 0.75; 0.80; 0.75; 0.76; 0.80; 0.73 | 0.49; 0.63; 0.54; 0.66; 0.59; 0.62 |
| | replicated a second | 6,200 to 7,900 | 8,600 to 11,600 |
| another such, at the same time | CPU s per 1,000 | 1.30; 1.26; 1.36; 1.22 | 0.98; 0.99; 1.00; 0.96 |
| 16 busy cores and tmpfs, in turn | CPU s per 1,000 | 0.52; 0.52; 0.50 | 0.45; 0.44; 0.45 |
| 8 cores, in turn, 500 a second | ack p99, ms | 6.9; 8.9; 9.1; 9.3; 8.4; 4.4; 7.4; 7.3 | 8.9; 8.8; 8.1; 9.1; 8.3; 5.2; 6.6; 7.8 |

What is left is mostly system calls (14%), Pebble's skip list (10%), SHA-256 (10%), compressing (8%) and copying (7%).
