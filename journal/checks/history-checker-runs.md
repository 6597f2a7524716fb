# What the history checker found

*All but the last section are of the first design. [The checker](../history-checker.md) has its own page.*

## What it found in Twinbox
132 runs with `--timing`, 5 h 22 min in all (many side by side, on one busy machine): 7.9 million events and 4,774 faults. The usual one
was `twinlab chaos --faults all --timing --duration 3m`. No run showed lost or doubled mail, or one number for two messages.

| what a client saw | why | now |
| --- | --- | --- |
| After a pause, a stale folder and 40 needless promotions | The side that woke ended its new link at once, for a client that had waited too long. | fixed |
| After a rebuild, both sides serving alone with no fault: deleted mail shown, some renumbered twice (5 of 16 runs) | The same, for clients that were waiting for the rebuild. | fixed |
| Mail for `user+Work@` in INBOX | The rebuilding side didn't know the folder yet. | fixed |
| An old UID back, below a shown UIDNEXT | A move out and back, held by a restored backup, was handed over as no change. | fixed |
| Deleted mail back (once) | Expunges held by a restored backup were not handed over. | not seen again; cause not confirmed |
| A wait of up to 2.2 s after the peer's SIGTERM (about 5 of 121) | A reset seems to have overtaken the lease that was being handed back. | not in 272 stops since `288716e` |
| A wait of 3.11 s (once) | Two cuts a second apart, on an 80 ms link: the wait outlasted the first, and sat out the new lease. | not seen again; no fix confirmed |
| A new UIDVALIDITY for a folder that only a restored backup knew | The simulator showed that keeping it is unsafe. | now a stated limit, L6 |

The last 60 runs (3 h 17 min, from `303eb71` on) showed only the last three rows.

## Two later rounds
Each run was `twinlab chaos --faults all --timing --duration 3m --seed N`, up to twelve side by side. Every other one had, in turn,
`--pace 50ms`, `--accounts 12` or `--accounts 3 --pace 40ms`. The server is the same at `1351a83` and `6affae3`.

| commit | seeds | runs | minutes | events | faults | violations |
| --- | --- | ---: | ---: | ---: | ---: | --- |
| `a2b81bd` | 9101-9112, 9201-9206, 9301-9306 | 24 | 72 | 2.04 million | 1,153 | `prompt`, 9 commands in seed 9306 |
| `1351a83` | 9401-9408 | 8 | 24 | 0.72 million | 377 | `prompt`, 1 command in seed 9408 |
| `6affae3` | 9501-9508; 9306; 9601 and 9602 with `--faults flap` | 11 | 33 | 1.08 million | 555 | none |

Every other promise held in all 43 runs. Both failures were on a flapping link.

- **9306** (`--accounts 3 --pace 40ms`): waits of 3.17 to 3.50 s. A burst was taken for a flood, which restarted them; `1351a83` changed that.
  The same seed then waited 2.64 s at most. A seed fixes the faults but not the timing, so one clean run is weak evidence.
- **9408** (`--pace 50ms`), after that fix, was the last: a STORE waited 3.04 s. Counted from its start, the link was out from 0.08 to 1.02 s, from 1.16
  to 2.12 s, and from 2.28 s on. Both sides began to serve alone at 3.04 s, so each seems to have given a whole lease after the first gap, although clients
  of that account had waited since the start, which should have capped it at 2.5 s. By our reading of the times, the STORE's change finished in
  that gap, and reading back its result was a second call to the store, with a patience of its own. The cure is to carry one patience through a whole command.
  That makes a side quicker to end the link, which has gone wrong three times ([leases.md](../leases.md)), so it needs hours of chaos behind it. It has been built since.

## Large backlogs
A reader who saw only the first part of a long backlog (b455508) got past hours of chaos, for two reasons. No account ever gathered 768 changes. And the checker
let a side lag until the link was proven, even after a plain outage. So `--flood` and `--outage` now build backlogs of thousands, and put each fault into their catch-up.
Two checks were added: a side that was only away must show all that its peer has acknowledged, and a UID that a linked pair has shown is never promoted.

With b455508 taken out, `--faults damage --flood 400 --outage 6s --accounts 2 --pace 300ms --duration 70s` broke `visible` for seeds 6, 7 and 8, by the first new check alone.
With it, none did. Two earlier runs with other seeds and settings had missed it. The second check first raised a false alarm, by timing a slow look from its end.

## The final check, twice
By someone who wrote none of the server, one run at a time on each virtual machine, all with `--timing`. Plain runs last 3 minutes on 4 cores, with paces and accounts varied as above.
Floods last 90 s on 8 cores: `--flood` 150 to 600, `--outage` 6 to 20 s, and 2 to 6 accounts. "Mostly full" is `--faults` with `full-disk` four times, and `reset,kill,pause`.
The seeds lie between 10121 and 10453, and then between 20121 and 20453. The server at c2c2434 is that of d63c1bc.

| commit | load | faults | runs | events | faults caused | longest wait | violations |
| --- | --- | --- | ---: | ---: | ---: | ---: | --- |
| abcc169 | plain | all | 66 | 6.29 million | 3,159 | 2.55 s | none |
| | plain | mostly full | 12 | 2.42 million | 430 | 2.54 s | none |
| | flood | all (24), mostly full (8) | 32 | 4.99 million | 403 | 4.71 s | `prompt` 95, in 21 runs; `visible` 13, in 1 |
| c2c2434 | plain | all | 66 | 6.40 million | 3,215 | 2.55 s | none |
| | plain | mostly full | 12 | 2.44 million | 423 | 2.54 s | none |
| | flood | all (24), mostly full (8) | 32 | 5.09 million | 425 | 6.71 s | `prompt` 69, in 18 runs; `available` 14, in 5; `visible` 11, in 2 |

No run lost, doubled or misnumbered mail. In the floods, a SELECT missed deliveries that had been acknowledged behind a backlog (seeds 10142, 20182, 20193), small accounts
waited or were refused, and a catch-up ended its own link (20123). [Those have been followed up](../waits.md).

## The check after that
Another independent check, with the same kinds of run, and with some of `flap,flap,reset,stop` (plain) and `reset,stop,reset,kill` (flood). Two plain runs shared
8 cores, four each. The seeds lie between 40100 and 90400. The four old ones were run again at each of the first three commits, and broke only `prompt`, and `available` once.

| commit | load | runs | events | faults caused | longest wait | violations |
| --- | --- | ---: | ---: | ---: | ---: | --- |
| 0d2b064 | plain: all faults 4, mostly full 2, flap 2 | 8 | 0.86 million | 390 | 2.54 s | none |
| | flood | 28 | 5.26 million | 330 | 8.37 s | `prompt` 104, in 20 runs |
| 603c523 | plain: 32, 4, 4 | 40 | 4.03 million | 1,918 | 2.55 s | none |
| | flood | 44 | 7.58 million | 506 | 6.17 s | `prompt` 159, in 29; **`renumbering` 1** |
| 82a5a40, since reverted | plain: 48, 12, 12 | 72 | 7.04 million | 3,425 | 2.58 s | none |
| | flood | 44 | 8.26 million | 473 | 13.35 s | `prompt` 316, in 31; `available` 3, in 2; **`renumbering` 1; `kept` 1 and `visible` 1** |
| a first form of the next | plain: 10, 0, 0 | 10 | 0.97 million | 500 | 2.57 s | none |
| | flood | 9 | 1.85 million | 91 | 8.77 s | `prompt` 65, in 7 |
| **70ce68f** | plain: 20, 4, 4 | 28 | 2.88 million | 1,339 | 2.55 s | none |
| | flood, three with seed 60340 | 11 | 2.02 million | 131 | 4.99 s | `prompt` 33, in 7 |

- **A message was lost** (seed 60340), by a rule that was there before these commits. The merge of two folders of one name undid an acknowledged MOVE, and a DELETE of the folder then took the message.
  [70ce68f fixes that](../numbering.md#a-merge-of-folders-must-not-outrank-a-client), much as the check had proposed. It showed once in 116 floods, so the evidence is `TestMergingTwoFoldersUndoesNoMove`, and not the three clean repeats.
- **An agreed UID was replaced** (60438, 70124). A side expunged a message apart, and was restored from a backup that held the expunge. As the rebuild began, its peer showed the message under
  a new UID, and it was gone in the end. `Suspect` withdrew the number before the deletion had been handed over. [Fixed since](../old-disks.md#a-rebuild-is-not-a-protocol).
- **`prompt`.** 603 of the 677 are a look at the whole flooded folder (L7). 58 are other commands, deliveries among them, that met a planned restart's backlog and took 1 to 2.2 s, where 1 s is allowed.
  The other 16 waited up to 3.7 s in a flood. The three refusals say that the mailbox was catching up (L10).
- **Settling took up to 58 s,** of 60. In seed 20182 a rebuild under the flood took 40 to 51 s, and 49 and 51 s at 960a287 too (`prompt` 12 and 11).

`make mutations`, and `test/moves` and `test/faults` three times each, passed at 0d2b064, 603c523, 82a5a40 and 70ce68f. The simulator passed 144,000 seeds at the first, over 200,000 at the second, and 1,008,000 at the third.
At 70ce68f **three seeds of a million failed** (91000000 to 91524999, 91600000 to 91924999, 92000000 to 92149999). All three fail in the same way at 960a287. `twinlab sim --replay` shows each:

| seed | what happened | now |
| --- | --- | --- |
| 91377699 | A pair formed while one clock was 1,000 hours ahead. A side lost its disk and was resumed, and took a lower UIDVALIDITY from its own clock. | Fixed: [the witness remembers](../old-disks.md#finding-out). |
| 91707581 | The simulator blamed a side for what its peer's *next* disk knew. | aa54efe asks the disk that sent the hello. The independent check agrees: the hello is all that a side can know. The mutation that it guards is caught in 209 seeds of 10,000, against 213. |
| 92091311 | A MOVE on a lost disk turned up after a rebuild, and beat later ones by a peer whose clock was an hour behind. That peer had never heard of it, so `moves` lets either win. | A false alarm, and [the judge is mended](../simulator.md#what-it-found). |

At aa54efe, whose server is the same, `make mutations` passed and only the other two of that million failed. **The simulator didn't guard the merge of folders:** with the old rule put back, its stricter judge passed 300,000 seeds. [It does now](../simulator.md#the-last-rounds).

## The check of the last fixes
A fifth independent check. The history checker is unchanged, but was built to print every violation. The kinds of run are as above, and some floods had `lose-apart,old-disk,lose-apart,rebuild-crash`.
A flood's `--flood`, `--outage` and `--accounts` follow from its seed modulo 4: 150, 20s, 6; 400, 12s, 3; 600, 6s, 2; 300, 10s, 4. The seeds lie between 110100 and 150305.
Three changes followed 98a488c, for [a failure on separate machines](separate-machines.md#the-check-of-the-last-fixes). The round at a386cb0 was cut short by the second, and that at 0c19389, the final server, was short.

| commit | load | runs | events | faults caused | longest wait | violations |
| --- | --- | ---: | ---: | ---: | ---: | --- |
| 79002ce | plain: all faults 3, mostly full 0, flap 1 | 4 | 0.36 million | 194 | 2.54 s | none |
| | flood | 12 | 2.07 million | 150 | 3.54 s | seed 110210 only: `prompt` 6, **`converges` 1** |
| 98a488c | plain: 40, 12, 12 | 64 | 6.17 million | 3,110 | 2.58 s | none |
| | flood | 70 | 11.87 million | 873 | 4.42 s | `prompt` 25, in 11 runs; in 110210, **`converges` 1** and `available` 1 |
| a386cb0 | plain: 8, 2, 4 | 14 | 1.33 million | 688 | 2.55 s | none |
| | flood | 16 | 2.87 million | 197 | 3.11 s | 110210 only: `prompt` 5, **`converges` 1**, `available` 5 |
| 2e40338 | plain: 21, 7, 14 | 42 | 4.16 million | 2,098 | 2.55 s | none |
| | flood | 36 | 6.15 million | 444 | 4.74 s | `prompt` 13, in 8 runs; in 110210, **`converges` 2** and `available` 11 |
| **0c19389** | plain: 5, 1, 4 | 10 | 1.05 million | 508 | 2.54 s | none |
| | flood, without 110210 | 6 | 0.87 million | 69 | 2.67 s | none |

No run lost, doubled or misnumbered mail.

- **A rebuild under a flood of 600 a second can take over 60 s** (seed 110210), and the sound side then refuses a few commands or keeps them 3.5 s. That is not new. In three more runs each, e1fa69b missed the 60 s three times,
  with `available` 8 and `prompt` 78, and 79002ce twice, with 10 and 12. Other floods took up to 55 s.
- **`prompt`.** Outside that seed, every one is a look at the whole flooded folder (L7): 21 at 98a488c, and 10 at 2e40338. Seven of those met a planned restart, and took 1 to 2.3 s. No delivery was late.
- **The old seeds** 60438, 70124, 60340, 31001 and 20182 ran twice at 98a488c, and once at a386cb0 and 2e40338. They broke nothing, but for one such look. Their first settings were not written down, so these
  may not be the same stories. The evidence for those fixes is their tests.

`make mutations` passed at the first four commits. `test/moves` and `test/faults` passed three times each at 98a488c and 2e40338. The simulator passed 91377699 and 92091311 at both, and a million seeds from 120000000 at 98a488c.
At 2e40338 **two seeds of the million from 140000000 failed**. Both fail in the same way at 98a488c and e1fa69b.

| seed | what happened | now |
| --- | --- | --- |
| 140264610 | The pair was still sending verdicts, the 570th, when the simulator's 30 s ran out. Given longer, it settled 0.2 s later and passed every check. | **Open.** It is slow, not stuck. The limit is unchanged. |
| 140945138 | One tombstone was left on b after its retry window. Both sides showed the right mail. | **Open.** We don't know why. |

## A Dovecot 2.3 pair
`twinlab chaos --rival dovecot --no-repeats --faults reset,kill --duration 30s --timing --seed N`, with 6, 6 and 9 faults and
about 2,700 deliveries a run. (The load then had three MTAs and three users a side; it now has two and five.) The figures count messages or numbers, not sightings.

| broken for | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| `same-message`: one UID, two messages | 319 | 279 | 368 |
| `ascending` | 46 | 104 | 154 |
| `renumbering` | 182 | 135 | 190 |
| `caches`, of 9 | 3 | 3 | 3 |
| `kept` | 2 | 3 | 2 |
| `once`; `copies` | 1; 3 | 1; 2 | 8; 3 |
| `deleted` | 49 | 73 | 37 |
| `flags`; `moves` | 5; 2 | 3; 0 | 6; 3 |
| `visible` | 112 | 171 | 96 |
| `validity` | 0 | 0 | 1 |
| `identical`, of 6 accounts | 6 | 4 | 2 |
| `bytes`, `no-bounce`, `available`, `prompt` | 0 | 0 | 0 |

To be fair to it: Dovecot replicates in the background and doesn't promise `visible`, so `deleted` and `ascending` count mere lag too. The
differences that we looked at under `identical` were in modseqs, which it doesn't promise to share. All seven lost messages had been put in
a scratch folder, of those that the load creates, renames and deletes on both sides. Its longest wait was 26 ms; ours is a lease.
The first row needs no excuse and no fault: it happens while the link is up. With repeats left on, about 200 deliveries were doubled in a 15 s run.

## The second design
The checker was changed from the design's own statement of what must hold, before there was a server to try it on. `behind.go` has the new rules, and
`behind_test.go` a tale on either side of each.

| no longer excused | |
| --- | --- |
| A slow disk, or a narrow link | Neither is a break. Nothing may be stale or renumbered, on either side. |
| A refusal by a side that is back from a crash, a stop or a pause | It is judged from the moment that it listens. It may still wait. |
| A stale folder until the link is proven | With `--timing`, only for 2 s after a single fault, in an account with at most 1,000 changes. |
| A missing APPENDUID or COPYUID on a calm pair | It used to go unnoticed. |

| now allowed | only if |
| --- | --- |
| A crash or pause counts as a partition, and a lost disk may take acknowledged mail. | The side may have gone ahead: since a slow disk, a narrow link, or a request that waited 250 ms, status has not said that all is on both disks. |
| A UID is withdrawn, and the message is hidden for a while. | The break may have come between its fact and its body. It still gets one new UID at most for that break. |
| Mail that was shown is lost. | Every attempt to store it was on a disk that was lost before its body had to have crossed. |
| A client waits over 3 s. | The peer's disk is slow, and the peer has served that account. |
| A read ends with BYE. | A disk is slow, or the link narrow. NO is never allowed. |

From outside there is no telling when a body has crossed, as a read would fetch it. So the record has status's word for that (`safe`), and the checker holds the pair to it.
A record without it, as from `twinlab drive` without `--admin`, allows 60 s.

A reply that is slow for no recorded reason still counts as a break without `--timing`. That is for starved machines, which do lose their leases.
