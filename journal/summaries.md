# Summaries and sorting

They are now [made ahead, and stored by folder](summaries-ahead.md).

**Problem.** Nothing was cached. From outside, a repeated BODYSTRUCTURE cost 47 times Dovecot's CPU, and SEARCH FROM 15 times. A webmail sorts or
threads the whole folder for every page, so SORT could not be built on reading each message.

## What we did
- **A summary is one answer about one body**: its keys for sorting, its ENVELOPE as sent, and five more ([summary.go](../internal/frontend/imap/summary.go)). One record with
  everything would make a sort read all of it, and a header search wait for the whole body. This way an account has only the kinds that its clients use.
- **They lie in Pebble under the content id**, unsynced, with 64 MiB of them in memory. Copies share them, and no promotion touches them. One is written only while
  its body has an entry, and is deleted in that entry's batch, so erased mail leaves none. Nothing is written to a disk that is nearly full.
- **They are made on first use.** The five kinds that listings need take 63 to 66 µs and 873 bytes for the lab's 32 KiB mail, storing included. At delivery both sides
  would pay that, about a quarter more than the [0.45 to 0.6 ms](delivery-cpu.md) of a delivery now, and for mail that nobody lists. The price is the "first" column below.
- **A sorted order is remembered** ([order.go](../internal/frontend/imap/order.go)). With summaries alone SORT took 68 to 92 ms, against Dovecot's 20 to 52: reading
  50,000 entries is 26 ms by itself. A UID names one message for ever, so an order of UIDs can't go stale. New mail is placed by binary search.
- **SEARCH FROM has folded text of its own.** Parsing the kept header fields again took 202 ms, twice Dovecot's. We had guessed that it would do.

## A folder of 50,000
`go test ./test/dovecot -run - -bench LargeFolder -benchtime 1x`: mail of 8 KiB, two thirds of it replies, against Dovecot 2.3 with sdbox. The servers take turns, and
a message is added before each command. **The machine was busy** (32 cores, a load of 12 to 32), and the data was on tmpfs, so this says nothing of disk reads.
Milliseconds in two runs, ours / Dovecot's; "repeated" is a median of seven.

| | first | repeated | its CPU | after a restart |
| --- | --- | --- | --- | --- |
| SORT (ARRIVAL) | 29, 23 / 441, 419 | 3, 2 / 25, 23 | 2, 4 / 27, 25 | 34, 24 / 44, 35 |
| SORT (DATE) | 675, 520 / 838, 627 | 2, 2 / 60, 42 | 2, 2 / 60, 44 | 347, 270 / 95, 73 |
| SORT (SUBJECT), after that | 74, 62 / 638, 602 | 2, 2 / 20, 17 | 7, 2 / 20, 17 | 87, 67 / 41, 20 |
| THREAD REFERENCES, after that | 77, 59 / 1,072, 948 | 69, 59 / 118, 89 | 92, 77 / 121, 94 | 96, 57 / 176, 112 |
| THREAD ORDEREDSUBJECT, likewise | 67, 63 / 189, 247 | 67, 73 / 200, 249 | 90, 91 / 217, 247 | 97, 58 / 299, 189 |
| SEARCH FROM | 607, 769 / 94, 118 | 49, 46 / 103, 105 | 77, 80 / 114, 110 | 307, 160 / 104, 86 |
| ENVELOPE | 550, 570 / 849, 865 | 75, 81 / 234, 243 | 90, 102 / 234, 247 | 358, 188 / 330, 250 |
| BODYSTRUCTURE | 595, 648 / 205, 205 | 71, 68 / 67, 69 | 112, 115 / 67, 71 | 312, 164 / 81, 69 |
| five header fields | 566, 547 / 1,001, 895 | 100, 89 / 135, 130 | 132, 118 / 142, 132 | 391, 263 / 162, 147 |
| PREVIEW | 734, 706 / 1,181, 1,050 | 102, 82 / 124, 104 | 131, 110 / 124, 105 | 343, 212 / 126, 107 |

## What we miss
- A repeated BODYSTRUCTURE took 1.7 times Dovecot's CPU, [and now takes two thirds](large-changes.md#listings).
- Making a kind takes 2.1 to 3.1 s of CPU for the folder, on several cores, and each kind opens every message again. Dovecot's first answers took 0.1 to 1.2 s.
- A summary that is only on disk is a lookup at a random key, so the first sort by date after a restart takes nearly four times as long as Dovecot's.
  The same goes for a server whose clients use more than 64 MiB of them. On a large, cold store each lookup would be a read of its own; we haven't measured that.
- Measured again at a load of 97, in ms against Dovecot's: repeated sorts 3 to 4 against 31 to 79, and THREAD REFERENCES 95 against 132. The first sort by date ever took 1,386 against 1,050, and the first after a restart 420 against 125.
- Summaries don't count against the quota.

## What came with it
- **THREAD doesn't recurse**, and keeps 64 references of a message, since strangers choose how deep a thread is. It matched Dovecot on 20 made-up conversations at the first try.
- **COMPRESS borrows a compressor** (500 KB) for each piece of output, so a session holds only the 35 KB that inflate its input.
- **SAVEDATE is in the entry**, worked out once by whoever numbers the message, so the sides can't differ. It comes from the fact's stamps, so a promotion keeps it.
- **A UIDL is the message's identity**, unless the fact stores another: after a rescue, a restore or an import. Without that field, mpop downloaded rescued and restored mail again.
