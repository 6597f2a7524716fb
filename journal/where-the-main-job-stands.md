# Where the main job stands

The final figures are of 63cefe7b, on 32 quiet cores, with every answer checked. Only fixes went into 1.1.0 after it. [The manual](../docs/performance.md) has each run and its command.
This page sets them beside the roofline and the earlier versions, and then has the runs that led there, oldest first.

## Beside 1.0.0 and the first version
Medians of three, but for our one full-size run and where a row says so. 1.0.0 is 50b7ed17, and took turns with 63cefe7b. A figure in brackets is from another day: [f37f24b's](earlier-runs.md) in 1.0.0's column, and [ad5b61a's](first-design-catch-up.md).
† marks [a host](#a-series-on-a-noisy-host) that kept the virtual processors waiting for over 100 s in each run, so those figures understate ad5b61a.

| | ad5b61a | 1.0.0 | 63cefe7b | over 1.0.0 | must |
| --- | --- | --- | --- | --- | --- |
| `split --full`: current, s | as safe | (39.5) | 21.7 | **0.55**; 0.56 of the 39 s that the must names | 0.55 |
| safe, s | (71.9) | (46.9) | 32.9 | 0.70 | |
| CPU for each message, ms | | (1.03) | 0.64 | **0.62** | 0.6 |
| ack p99, ms | (13,919) | (165) | **110** | | 100 |
| open p99, ms | (780) | (76) | **102** | | 100 |
| memory, MiB | (1,038) | (1,302) | 1,410 | **1.08** | 1 |
| a quarter of it: current, s | | 8.92 | 4.56 | 0.51 | 0.55 |
| safe, s | | 10.5 | 5.88 | 0.56 | |
| CPU for each message, ms | | 0.917 | 0.503 | 0.55 | 0.6 |
| `wide`, 20,000 mailboxes: safe, s | ([3.91](baseline.md)); 7.14† | 1.98 | 1.99 | 1.01 | |
| current, s | as safe | 1.66 | 1.30 | 0.78 | |
| CPU for each message, ms | 1.54† | 0.689 | 0.431 | 0.63 | |
| ack p99, ms | 3,236† | 97 | 44 | | 100 |
| a fifth of the day, one run: safe, s | | 18.9 | 4.70 | 0.25 | 0.55 |
| CPU for each change, ms | | 0.278 | 0.094 | 0.34 | 0.55 |
| rebuilding four million, one run: safe, s | | 68.9 | 14.6 | **0.21** | 0.2 at ten million |
| CPU, s | | 1,274 | 178 | 0.14 | the same |
| steady, 64 connections: a second | 4,599† | 7,868 | 8,586 | **1.09** | 1.3 |
| CPU for each message, ms | 1.49† | 1.12 | 1.04 | **0.93** | 0.75 |
| STORE on 50,000, s | | 1.33 | 1.40 | **1.05**, within 1.0.0's range | 1 |

## Beside the roofline
The review of 50b7ed17 timed each part alone. A message of 33 KB takes 98 µs to encode, 47 for TLS at both ends and 53 to verify. An account of `split` needs its bodies, and 130 µs in `core`.

| | floor | 1.0.0 | 63cefe7b | over the floor |
| --- | --- | --- | --- | --- |
| `split --full`, until safe: a plain copy in the same run, s | 33.1 | | 32.9 | 1.0 |
| the same, by the best rate of the review's disk, s | 21 | | 32.9 | 1.6 |
| an account of `split`, at a quarter size: CPU, µs | 310 | 2,110 | 1,150 | 3.7 |
| the same at full size | 310 | | 1,460 | 4.7 |
| the whole day, until safe: a plain copy of its bodies alone, s | 2.4 | | 33.1 | 14 |
| a delivery: CPU, µs | 220 | 1,120 | 1,040 | 4.7 |
| STORE on 50,000: CPU for each message, µs | 6 | 59 | 67 | 11 |
| `rebuild` of small accounts: CPU for each, µs | 190 | | 880 | 4.6 |
| rebuilding four million small messages: CPU for each, µs | 3.7 | 319 | 45 | 12 |

## What is left
- **`split` and large mail cross as fast as a plain copy.** CPU is still about four times its floor, and twelve for small messages. The small `wide` is no sooner safe than in 1.0.0.
- **The quarter size flatters us.** It meets every must, and the full size misses five, each by a tenth or less. A message costs 27% more CPU there. We have not profiled that.
- **Opens pay for the quicker catch-up:** their p99 is 83 ms, where 1.0.0's is 51.
- **Steady load gained under a tenth**, and the two builds' ranges touch.
- **EXPUNGE of 50,000 has become slower:** 2.01 s against 1.68, on 8.0 CPU seconds against 5.9. MOVE takes a fifth more CPU. Neither is traced.
- **The failover is no quicker than at 03097b4c**, which took turns with 3ff667fc: 99% were back in 4.90; 5.50; 5.16 s, ack p99 was 40; 25; 48 ms, and a first listing took 2.29; 1.21; 1.01 times a repeat.
- **Neither rival finished `wide` at 20,000 mailboxes in the time that we gave it.** Dovecot was being checked when its 240 s ran out.
  Cyrus had sent 170 MiB of 1,820 after 280 s, set-up included. Its top rate is about that of the live mail, 500 a second.
- **Not run on the final build:** ten million messages, `wide` and `deep` at full size, `day-split`, slow syncs, a long or narrow link, a planned restart, searches and the off-site copy. Nor was 1.0.0 run at full size.

## A series on a noisy host
One series met a host that kept the processors waiting for 120 to 960 s in each run. It has our only new figures of ad5b61a, and the manual's small catch-up beside Dovecot.

| ad5b61a | |
| --- | --- |
| `wide`, 20,000 mailboxes: safe, s | 4.90†; 7.80†; 7.14† |
| CPU for each message, ms | 1.02; 1.54; 1.59 |
| ack p99, ms | 723; 3,694; 3,236 |
| steady, 64 connections: a second | 5,871†; 4,580†; 4,599† |
| CPU for each message, ms | 1.28; 1.49; 1.49 |

These runs of 63cefe7b were in that series. We ran them again on a quiet host, and the manual has those.

| | safe, s | over a plain copy | ack p99, ms | open p99, ms | its check |
| --- | --- | --- | --- | --- | --- |
| `deep` | 5.34† | **1.80** | **192** | **746** | right |
| `rebuild` | 4.76† | **1.93** | **472** | **510** | cut short by our time limit |
| `rebuild --mean 180000` | no figures | | | | likewise |

The series ended with a backup, by when the host was quiet, and the time limit cut that short too. It took **1.76** times a plain copy, and its restore 0.97. The next backup's restore took **1.59**, and 1.02 in the manual's run.

## The first steps
[Batches](joining-in-batches.md), [the watermark](watermark.md) and [snapshots](snapshots.md) were each built on a few busy cores. These are their runs on 32 quiet ones, in turn.

| | until current | until safe | CPU |
| --- | --- | --- | --- |
| batches alone, over 50b7ed17: `split`, 50,000 mailboxes, 2 KiB | 0.64 | 0.64 | 0.65 |
| batches and the watermark (a17a5815), over 50b7ed17: `split`, 100,000, 32 KiB | 0.52 | 0.75 | 0.65 |
| the same (442ad6de): `deep`, 625 mailboxes | 0.71 | 1.01 | 0.91 |
| the same (just before bb7ace5c), over fcbe0728: a fifth of the working day | 0.79 | 0.83 | 0.80 |
| and snapshots (442ad6de), over 50b7ed17: `rebuild`, 25,000 mailboxes | 0.35 | 0.73 | 0.44 |
| the same (just before d9d56dec): a million small messages | | 0.54 | 0.30 |

Each is a ratio of medians of three. The watermark was never run by itself on a quiet machine.
Steady load on 64 connections is unchanged, within a wide spread: 7,198; 6,176; 6,264 a second, against 5,939; 5,803; 7,541.

## What that left
- **A catch-up** is 1.4 times a plain copy. Its CPU is 1.4 ms an account, against a floor of 0.31. The trials say that writing Pebble back lazily, and a body index that new mail needn't write, take off the next third. The first [did not](writing-back-lazily.md).
- **`deep` is no sooner safe**, though we expected the watermark to gain most there. One run was nearly twice as slow as its neighbour. That is not traced.
- **The working day** gained little, as its cost is for each change and not each account. Its commands' p99 rose from 1.0 to 1.5 s, which we put down to [L52](bugs/L52-rush-behind-a-catch-up.md), and have not measured since that fix.
- **A rebuild** takes 56 µs a message, where the stand-alone trial of the records took 11. The records are current after about 40% of the time, and the rest is the stream of bodies. Only nine cores are busy.
  Untried: more offers at once. The metadata written grows with the store, to 4.7 times its size at four million in one busy run. The body index, whose keys are random, is the suspect.
- **The side that is being rebuilt** answers more slowly than it did, as a convoy holds its accounts while it is installed. Doing that in parallel halved it in one run on six cores. Accounts of a million messages take gigabytes, and nothing heeds the machine's memory.
- **Not run:** the full sizes, `wide` and a long or narrow link on a quiet machine, the whole day, and ten million messages. On a link of 16 KiB/s a first open takes 2.5 to 2.9 s, where it took 2.2.

## What the checks missed
[S55](bugs/S55-a-client-waited-for-ever-after-a-snapshot.md), a client that waited for ever after a snapshot, passed 3,000 seeds, an attack and the promise check.
A story and three tests of real processes found it, under load: one of those failed 3 times in 4 before the fix, and 0 in 16 after. Why no seed found it has not been traced.

`twinlab bench bully` with `spray`, `botnet`, `sieve-crowd` and `forwards` passed three times each at fcbe0728 and b7bd6f2b. The other attacks have not been timed since.

## After the stream, shelves and the shared sync
[A fuller stream](keeping-the-stream-full.md), [shelves](shelves.md), [cheaper new bodies](new-bodies.md), [the shared sync](sharing-a-sync.md) and [proposals](proposals.md) each have their own gain on their page, mostly from a few busy cores. On 32 quiet ones they were timed only together.

`split` at a quarter size ran in two series, each in turn. † marks a run in which the host kept the virtual processors waiting for over 100 s.

| | 1.0.0 | e5151403 | 294e0dbc | 18870e8b |
| --- | --- | --- | --- | --- |
| current, s | 9.7†; 9.2; 12.3† | 9.7†; 7.8†; 5.0† | 6.4†; 5.2; 4.7 | 6.2†; 5.2; 5.0 |
| safe, s | 14.5; 10.2; 16.7 | 16.5; 15.1; 9.5 | 10.6; 8.6; 7.8 | 7.2; 6.1; 6.1 |
| over a plain copy | 2.74; 1.99; 2.53 | 2.77; 2.73; 1.70 | 1.84; 1.46; 1.39 | 1.15; 1.00; 1.10 |
| CPU, s | 241; 207; 242 | 178; 163; 128 | 170; 148; 139 | 138; 127; 124 |
| ack p50, ms | 47; 28; 66 | 72; 54; 40 | 43; 28; 26 | 53; 43; 43 |
| ack p99, ms | 164; 64; 197 | 251; 219; 78 | 91; 64; 63 | 122; 87; 89 |

The first series looked like a regression, so we ran the second. We put the difference down to the host, but the two builds also differ in how the link's window grows, and we did not separate those.

- **Safe is now at the roofline** of a plain copy for `split`, and within a quarter of it for `deep` and for large mail. Clients pay for the fuller disk: the median ack went from 27 to 43 ms.
- **Current has not moved**, and the CPU is 1.25 ms an account against a floor of 0.31. [Write-back](writing-back-lazily.md) and [Pebble's options](pebble-options.md) gained nothing. Lookups are the largest item that we can still cut.
- **`deep`'s slow opens were listings.** SELECT's p99 is 52 to 68 ms. A listing fetched 128 headers from the peer at a time, each lot a round trip and a cold read in a row.
  With up to 1,000 side by side, the p99 is 133 to 196 ms, where six runs of trial builds just before gave 263 to 442. What is left is the largest mailboxes' cold reads.
- **The whole day's long waits are its first seconds.** In a profile of a twentieth of it, joins that clients waited for and their commands took nearly all the CPU then, and the batches 2%. So making the batches give way would gain nothing: a join has to cost less.
  Goroutines do queue in `Side.ReadClocks` then. We left that, as they would otherwise queue for a core.
- **Steady load on a fast disk is no better than 1.0.0's.** A delivery takes as many steps and link messages as it did.

## Superseded runs: batches, the watermark and snapshots
`catchup --shape split --mailboxes 100000 --messages 225000`, a quarter of a six-hour partition, in turn on 32 reserved cores. No answer was wrong. The host was noisy in the first runs.

| | target | a17a5815 | 1.0.0 |
| --- | --- | --- | --- |
| current: every mailbox right, s | 0.55 times 1.0.0 | 4.9; 4.6; 4.8 | 12.4; 9.3; 8.8 |
| safe: all on both disks, s | | 8.4; 7.4; 7.9 | 14.0; 10.5; 10.2 |
| that, over the time of a plain copy | 1.3 | **1.39; 1.37; 1.46** | 2.26; 2.00; 1.89 |
| CPU for each message, ms | 0.6 times 1.0.0 | 0.60; **0.57; 0.61** | 1.05; 0.92; 0.90 |
| live ack p99, ms | 100 | 63; 53; 59 | 308; 76; 107 |
| opening a mailbox p99, ms | 100 | 61; 60; 66 | 410; 56; 52 |
| opens that lacked some backlog, [as when the sides are still linking](bugs/N11-a-stale-open-and-a-redirect-sent-twice.md) | | 1; 0; 0 | 0; 1; 0 |
| memory, MiB | as 1.0.0 | 732; 720; 715 | 750; 731; 741 |

The same for two other shapes, smaller still:

| | target | `deep`, 112,500 messages in 625 mailboxes: 442ad6de | 1.0.0 | `rebuild`, 56,000 in 25,000: 442ad6de | 1.0.0 |
| --- | --- | --- | --- | --- | --- |
| current, s | | 1.7; 1.6; 1.8 | 1.9; 2.4; 2.4 | 1.6; 1.6; 1.7 | 4.2; 4.8; 4.5 |
| safe, s | | 6.9; 5.3; 5.4 | 3.7; 5.5; 5.3 | 3.3; 3.5; 3.9 | 4.5; 5.3; 4.8 |
| that, over a plain copy | 1.3; 1.4 | **2.25; 1.64; 1.61** | 1.14; 1.58; 1.52 | **1.63; 2.07; 1.67** | 2.87; 3.21; 2.56 |
| CPU for each message, ms | | 0.53; 0.42; 0.44 | 0.37; 0.52; 0.49 | 0.59; 0.60; 0.69 | 1.32; 1.57; 1.36 |
| live ack p99, ms | 100 | 80; 84; 90 | 78; 77; 81 | **120; 171; 167** | 97; 270; 117 |
| opening a mailbox p99, ms | 100 | **432; 178; 673** | 270; 346; 432 | 44; 52; 57 | 86; 117; 101 |

A million small messages:

| | target | just before d9d56dec | 1.0.0 |
| --- | --- | --- | --- |
| safe, s | a fifth of 1.0.0 | **6.5; 6.4; 6.3** | 11.5; 11.9; 12.4 |
| the pair's CPU, s | a fifth of 1.0.0 | **56; 56; 54** | 184; 189; 194 |
| metadata written, over its size | 3 | 2.4; 2.5; 2.5 | 6.3; 6.4; 6.6 |
| the sound side: ack p99, ms | 100 | 41; 45; 32 | 89; 100; 83 |
| the sound side: open p99, ms | 100 | 88; **108**; 78 | 189; 177; 129 |
| the new side: opening an account of 10,000, p99, ms | 2,000 | 179; 189; 144 | 1,278; 1,282; 1,341 |
| the new side: ack p99, ms | | 437; 388; 337 | 59; 46; 52 |
| the new side: open p99, ms | | 640; 565; 645 | 113; 129; 116 |
| the new side: memory, MiB | | 877; 831; 817 | 626; 617; 614 |

## Superseded runs: the manual before the final figures
`catchup --shape split --mailboxes 100000 --messages 225000`, a quarter of a six-hour partition, on 32 reserved cores. No answer was wrong.
The two columns are from different series.

| | target | 18870e8b | 1.0.0 |
| --- | --- | --- | --- |
| current: every mailbox right, s | 0.55 times 1.0.0 | **6.2†; 5.2**; 5.0 | 9.7†; 9.2; 12.3† |
| safe: all on both disks, s | | 7.2; 6.1; 6.1 | 14.5; 10.2; 16.7 |
| that, over the time of a plain copy | 1.3 | 1.15; 1.00; 1.10 | 2.74; 1.99; 2.53 |
| CPU for each message, ms | 0.6 times 1.0.0 | **0.61; 0.56; 0.55** | 1.04; 0.90; 1.04 |
| live ack p99, ms | 100 | **122**; 87; 89 | 164; 64; 197 |
| opening a mailbox p99, ms | 100 | **110**; 93; 84 | 94; 50; 159 |
| opens that lacked some backlog, [as when the sides are still linking](bugs/N11-a-stale-open-and-a-redirect-sent-twice.md) | | 1; 1; 0 | 0; 0; 0 |
| memory, MiB | as 1.0.0 | 772; 749; 773 | 810; 732; 820 |

The ratios to 1.0.0 are judged by its quiet run. Three smaller shapes ran at b5485aa2, in turn with 1.0.0:

| | target | `deep`: 112,500 messages in 625 mailboxes | `rebuild`: 56,000 in 25,000 | `rebuild --mean 180000`: 25,000 in 500 |
| --- | --- | --- | --- | --- |
| current, s | | 1.4; 1.3†; 1.3 | 1.5; 1.4†; 1.5 | 0.4; 2.0†; 0.3 |
| safe, s | | 3.8; 3.5; 3.6 | 2.1; 2.2; 2.0 | 4.2; 8.9; 4.3 |
| the same for 1.0.0 | | 16.4†; 4.5; 7.0† | 5.7†; 4.4; 6.6† | 12.4†; 4.8; 7.5† |
| safe, over a plain copy | 1.3; 1.4; 1.4 | 1.24; 1.23; 1.19 | 1.37; **1.41**; 1.22 | 1.19; **1.48**; 1.15 |
| the pair's CPU, s | | 35; 32; 33 | 26; 24; 24 | 22; 48; 22 |
| the same for 1.0.0 | | 108; 47; 65 | 78; 68; 80 | 57; 26; 39 |
| live ack p99, ms | 100 | 72; 74; 80 | **140; 107; 107** | **135; 644; 169** |
| opening a mailbox p99, ms | 100 | **137; 196; 133** | 62; 48; 62 | 82; **846**; 47 |

### At full size, before 1.0.0
900,000 messages (28 GiB, stored as 19), under 500 live deliveries and 50 opened mailboxes a second. Both servers shared one disk and 32 reserved cores.
Each run ended with the link cut, both servers killed, and every message read back from each side alone. None was wrong. Each column is one run.

| | target | `split`: a partition, 400,000 mailboxes | `wide`: an outage, 400,000 | `deep`: 5,000 | `rebuild`: an empty disk |
| --- | --- | --- | --- | --- | --- |
| build | | 05353bf | 0befe43 | 0befe43 | 0befe43 |
| safe: all on both disks, s | | 49.1 | 50 | 39.4 | 83.3 |
| that, over the time of a plain copy | 1.3 | | | 1.10 | **2.69** |
| current: every mailbox right, s | 15 | **45.7** | **40** | 12.7 | **81.9** |
| live ack p99, ms | 30 | **207** | | **117** | **87** |
| opening a mailbox p99, ms | 100 | 78 | | **498** | **182** |
| memory, MiB | 1,024 | **1,419** | | 841 | **1,089** |

- In `split`, one open lacked some of its backlog, as [one that begins while the sides are still linking](bugs/N11-a-stale-open-and-a-redirect-sent-twice.md) can. At f37f24b that row took **1.49; 1.68; 1.53** times as long as a plain copy, and 1.03; 1.03; 1.01 CPU seconds per 1,000 messages.
- In `wide` at half size (f37f24b), the p99 was **416; 59; 73** ms for acks, and **401; 228; 316** for opens. In a trial, nearly all slow opens were the first logins after the start, which wait while the sides compare so long an account file.

[The journal](joins-first.md) has the profiles.

### A fifth of a working day, with clients attached
`catchup --shape day --mailboxes 20000 --depth 10 --mean 2048 --sessions 10000 --commands 10000 --round-trip 20ms`: a million changes, on 32 reserved cores. No answer was wrong.

| | target | `day`: an outage | `day-split`: a partition |
| --- | --- | --- | --- |
| build | | just before a17a5815 | f5e73e72 |
| current, s | | 7.2; 6.9; 7.1 | 11.0; 10.3; 10.3 |
| safe, s | | 9.5; 8.8; 8.9 | 11.9; 10.5; 11.0 |
| CPU for each change, ms | | 0.19; 0.17; 0.17 | 0.28; 0.25; 0.26 |
| live ack p99, ms | | 623; 360; 767 | 528; 331; 368 |
| longest command, s | 3 | 2.3; 2.0; 2.0 | **5.3; 3.6; 4.3** |
| longest login and SELECT on the other side, s | 3 | **3.8; 3.6; 3.4** | **5.0; 4.1; 4.5** |

The whole day (`--full --depth 10 --mean 2048 --round-trip 20ms`: five million changes and 15,000 sessions) ran once, at 7fff0635. It was current in 37.8 s and safe in 38.7, on 2.8 GiB.
The longest command of an attached session took 2.7 s. The longest login and SELECT on the other side took **7.5 s**, and the longest open with its listing **7.9 s**.

### Rebuilding a lost disk
`old --stores old --rows rebuild --uneven --large 100000 --messages 1000000 --deep 20`: a million small messages, cold, with live deliveries and readers, in turn on 32 reserved cores. No answer was wrong.
The targets for time and CPU are set for ten million, which has had only [a trial on a few busy cores](shelves.md).

| | target | b5485aa2 | 1.0.0 |
| --- | --- | --- | --- |
| safe, s | a fifth of 1.0.0 | **4.6; 6.2†; 3.8** | 11.5†; 11.4; 11.0† |
| the pair's CPU, s | a fifth of 1.0.0 | **58; 73; 51** | 176; 177; 172 |
| metadata written, over its size | 3 | 1.7; 1.7; 1.7 | 6.1; 6.6; 6.3 |
| the sound side: ack p99, ms | 100 | **104; 138**; 96 | 83; 81; 89 |
| the sound side: open p99, ms | 100 | **120; 229; 130** | 184; 116; 176 |
| the new side: opening an account of 10,000, p99, ms | 2,000 | 331; 1,268; 349 | 1,361; 1,251; 1,234 |
| the new side: ack p99, ms | | 112; 338; 105 | 67; 72; 48 |
| the new side: open p99, ms | | 266; 797; 173 | 130; 130; 137 |
| the new side: memory, MiB | | 743; 842; 719 | 605; 605; 620 |

### Backups
`old --stores old --rows backup --messages 40000 --large 4000 --mailboxes 200 --old-mean 67000`: 2.1 GiB, in turn on 32 reserved cores. Each run was stopped after a minute, so its last checks did not run.

| | target | c896aef3 | 294e0dbc |
| --- | --- | --- | --- |
| a first backup, over a plain copy | 1.5 | **1.53; 1.63; 1.81** | 9.4; 8.0; 7.3† |
| its restore, over a plain copy | 1.5 | 0.87; 1.01; 1.20 | 5.5; 2.6; 1.7 |
| read after 1% has changed, % of the first | 10 | 2.0; 1.6; 1.8 | 54, in the one run that got so far |

### Steady load
`twinlab bench steady --connections 64 --mailboxes 2000`, on reserved machines of 32 cores. Every answer was right.
Dovecot's runs took turns with f0f5c0f's. The later builds ran by themselves, with `--duration 8s`.

| | target | Twinbox | build | Dovecot | verdict |
| --- | --- | --- | --- | --- | --- |
| replicated a second | 8 times Dovecot | 8,061; 7,738; 8,360 | 1100899 | 1,915; 1,435; 1,570 | **missed**: 4 to 6 times |
| CPU seconds per 1,000 | a tenth of Dovecot | 1.15; 1.23; 1.12 | c1ec0dc | 6.84; 7.32; 7.72 | **missed**: about a sixth |
| ack p99, ms | | 14.0; 14.3; 13.0 | 1100899 | 136; 122; 142 | |

Against the last release, in turn, on a host that was noisy in all runs but 1.0.0's second:

| | target | e5151403 | 1.0.0 |
| --- | --- | --- | --- |
| replicated a second | 1.3 times 1.0.0 | **7,637; 7,113; 5,674** | 6,838; 8,935; 6,935 |
| CPU seconds per 1,000 | 0.75 times | **1.20; 1.16; 1.21** | 1.27; 1.03; 1.24 |
| with syncs of 10 ms: replicated a second | | 1,958; 1,964; 1,904 | 1,131; 1,177; 1,159 |
| their ack p50, ms | 45 | 33; 33; 33 | 57; 54; 55 |
| their ack p99, ms | | 62; 61; 67 | 97; 86; 87 |
| `bench flags` with such syncs: STORE p50, ms | 55 | 33; 34; 34 | 78; 72; 75 |

[The journal](steady-load.md) says why, and how the syncs were slowed.

### A failover
`herd --sessions 19000 --cores 8`, with eight reserved cores for each side.

| | target | | build |
| --- | --- | --- | --- |
| a side is killed, with Argon2: 99% are back, s | 15 | 5.3; 4.6; 4.7 | a17a5815 |
| meanwhile, after the lease, ack p99, ms | 100 | 36; 61; 22 | a17a5815 |
| the first listing afterwards, over a repeat | 5 | 2.9; 2.8; 2.6 | a17a5815 |
| a planned restart, with plain passwords: longest wait of a delivery, ms | 250 | **460**; 31; 44 | just before b0575241 |
| both restart, with Argon2: logins a second | | 141; 154; 143 | c41549c2 |
| that, of what the cores can hash, % | 80 | **77**; 81; 81 | c41549c2 |

In the run of 460 ms, the lab itself was 245 ms late.
