# Measuring the rebuild of an aged store

`catchup --shape rebuild` fills its store over LMTP, which is too slow for millions of messages and leaves no history of deletions.
`bench old` already builds such a store, runs checked traffic on it, and checks each side alone. So the rebuild is one of its rows:

    twinlab bench old --stores old --rows rebuild --uneven --messages 10000 --large 1000 --mailboxes 50 --months 2 --live 100

With `--uneven`, half of the mail is shared equally, and half falls off with the root of an account's rank. Of 10 million messages in 5,000 accounts,
the largest after `--large` then has about 71,000, and the smallest 1,500. `--old-mean` sets the size of the messages.

## The check
It first read each account's count and two of its old messages. Now side a is read whole beforehand, and 16 bytes are kept of each message: its UID, and checksums of its
flags, date and bytes. When status says safe the link is cut, both sides are killed, and side b is read whole.

**Its first run found that the rebuild had been changing UIDVALIDITYs**, on the sound side too. The fault was the lab's. The built accounts began months ago, but the
pair took its first UIDVALIDITY from the day on which it was installed. A blank account starts from that, and so outbid the sound one. `aged.Backdate` now gives the pair its accounts' value.

A restored side catches up from its peer, which would hide whatever the backup lacks. So it is resumed alone, in a folder that is then thrown away. That numbers every folder afresh,
so a restore's UIDs are not checked. `verify` must exit with 0, count every account and repair nothing. No damage is planted for it: the fault tests do that.

## The figures
- **The clock** stops at the cut. A command under way counts as far as it has got, so the last few times are lower bounds. Its delivery is retried, and checked after the sides meet again.
- **Opening an account of 10,000.** Opening it has it refilled, so each gives one sample, and uneven accounts of a million messages have none so large. `--deep N` sets N aside. With 20, the p99 is the slowest.
- **Bytes that a backup reads** are `rchar` of the server and the command, less the new files, which the command read from a socket. `read_bytes` is zero on a RAM disk.
- **Live mail.** The default, 500 a second of 32 KB, brought 1,233 MiB during the rebuild of a store of 814. Hence `--live 100 --mean 2048`.
- **The rebuild's plain copy** takes side a's files of bodies whole, with what is deleted but not collected: 2,965 MiB below, where the rebuilt side has 2,561 with its metadata. That flatters the rebuild by about a sixth.

| metadata written, by | verdict |
| --- | --- |
| `write_bytes` of the process | zero on a RAM disk, and takes in the bodies |
| `wchar`, less the bodies | takes in sockets, and 22 MiB of metadata is lost beside 2,500 of large mail |
| Pebble's own counts | 50b7ed17 doesn't show them |
| the greatest length of each file, looked at every 40 ms | chosen. It misses a file that lives for less, and compactions after the cut. A reused log counts as far as its blocks bear its own number |

## Runs against 50b7ed17
On a RAM disk, so not cold, and on four cores of a very busy machine. They show that the rows work, and are no baseline.

The first run at a million hung in the plain copy, whose receivers waited for ever once a stream had failed. The likely failure is a file that the restart had shortened. Both are mended.
The second shared its cores with the run of large mail, and failed: an account of 10,000 did not open on the new side within the usual 60 s (median 56 s). That wait is what is being measured,
so the documented line has `--patience 10m`.
The third gave the figures below, and then failed in the check of the restore: the resumed side told the client of the largest account to try again. The check now does, and a fourth run, of the backups alone, passed and gave the last row.

| | a million small messages | 20,000 of 180 KB, 20 live a second |
| --- | --- | --- |
| rebuild: time; CPU; against a copy | 67.2 s; 234 s; 228 times | 7.65 s; 16.6 s; 3.28 times |
| metadata written, over its size | 10.0 (2,919 MiB) | 3.81 |
| peak memory: a; b | 880; 610 MiB | 189; 202 MiB |
| side a: ack; open p99 | 7.7; 5.9 s | 237; 410 ms |
| opening 10,000 on side b, p99 | 41.9 s | |
| first backup; restore; `verify`, against a copy or read | 155; 7.0; 59 | 14.3; 3.56; 12.2 |
| read after 1% more, against the first | 0.27 | 0.51 |

Side b's `wchar` in that rebuild was 3,319 MiB. Less some 310 of bodies, and with its sockets, that is within about 3% of the metadata that was counted.
