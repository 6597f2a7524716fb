# A header of every message

**Problem.** Nine in ten violations under a flood were [one long FETCH](waits.md#one-long-fetch). A client's first sync does the same.

## Where the time went
We logged each such FETCH's parts in two floods. In the slowest, 1.7 to 2.0 s went in waiting for the peer, in one or two of its parts, and 1.2 to 1.8 s in work.
The client was not to blame: writing to it took 1% of the work, and it measured the same wait as the server, to a millisecond.
Of the work, 30% unpacked each body's first 8 KiB, 23% looked it up, and 15% opened its file.

## What we did
- **Bodies are skimmed** 32 at a time, with one iterator, in the disk's order, and with one open for each segment. The parser's buffers are reused. That saves a quarter.
- **Groups are prepared side by side** ([prepare.go](../internal/frontend/imap/prepare.go)), eight ahead at most. All sessions share half the cores and 64 MiB for that, and
  none waits for either. A session works on its own groups too.
- **It is only a short cut.** Whatever is damaged, too long or finds no room is read by the session as before. So no shared goroutine waits for a client or the peer,
  and errors come where they did. Whole bodies are still streamed.
- **Reading ahead gives way** to late deliveries only while a backlog is using the disk. It used to always, though a client's read is live work.

`go test ./internal/frontend/imap -run - -bench LargeFolder -benchtime 1x`: 25,600 messages of 32 KiB, on 8 cores, three alternating runs. The last row had `-benchtime 1s`.

| ms | before | after |
| --- | --- | --- |
| a header field, from the disk | 1,735; 1,624; 1,567 | 492; 440; 460 |
| the same, from the page cache | 923; 924; 822 | 184; 190; 209 |
| the same, on one core | 925; 924; 847 | 703; 610; 611 |
| `ENVELOPE` | 1,055; 972; 902 | 179; 186; 249 |
| `BODYSTRUCTURE` | 2,151; 2,146; 2,135 | 360; 366; 459 |
| `SEARCH SUBJECT` | 1,002; 831; 973 | 169; 192; 189 |
| `SEARCH TEXT` | 3,255; 3,316; 3,132 | 674; 620; 752 |
| `BODY[]` | 1,745; 1,655; 1,723 | 1,516; 1,632; 1,805 |
| one message's field, in µs | 59; 51; 59 | 48; 52; 69 |

`twinlab bench steady` took 11,900 to 13,900 deliveries a second before, and 13,400 to 14,400 after.

## The floods
`twinlab chaos --timing --duration 90s` on 8 cores, once with each server in turn, by the author of the change. Both servers logged their long FETCHes.

| seed | `--flood`, `--outage`, `--accounts` | `prompt` before | longest wait, s | after | longest wait, s |
| --- | --- | ---: | ---: | ---: | ---: |
| 10142 | 400, 12s, 6 | 0 | 2.83 | 0 | 2.24 |
| 20123 | 400, 12s, 2 | 1 | 2.96 | 0 | 2.28 |
| 20182 | 600, 12s, 2 | 6 | 3.55 | 0 | 2.60 |
| 20193 | 600, 20s, 3 | 1 | 4.19 | 0 | 2.80 |
| 31001 | 600, 12s, 3 | 3 | 3.19 | 0 | 2.29 |
| 31002 | 600, 6s, 2 | 15 | 4.22 | 0 | 2.63 |
| 31003 | 300, 20s, 4 | 0 | 2.30 | 0 | 2.17 |
| 31004 | 500, 12s, 2 | 13 | 3.69 | 0 | 2.27 |

Nothing else was violated, nor in one more flood with `--faults stop,damage,reset,kill`. A message's work fell from 31-39 µs to 7-11. In the last five pairs deliveries' p99 was within 8% either way, and their p90 once rose from 5 to 9 ms, and once from 20 to 26.

## What didn't help, and what is left
- **The C library's zstd decoder** was no quicker than Go's. Unpacking is now half of the work, and only a shorter first block would cut it.
- **The work still grows with the folder.** Several FETCHes of 41,000 at once took 1.0 s each. That and a whole lease would still break the 3 s, as would a busier machine.
