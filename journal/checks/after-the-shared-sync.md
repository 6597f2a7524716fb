# The promises, after the shared sync, shelves, volumes and proposals

Checked against [the frozen list](PROMISES.md) and [today's promises](../../docs/promises.md) by someone who had written none of the server, with every node as its own process on one machine.
**No run showed mail lost, doubled or revived beyond the documents' limits, or one UID for two messages.** Two promises broke:

- A backup that was taken during a catch-up lacked mail, and was called whole: [V20](../bugs/V20-a-backup-in-a-catch-up-was-called-whole.md), fixed.
- A full line with a short queue was taken for a bad one, which showed stale folders and renumbered mail: [V21](../bugs/V21-a-full-line-with-a-short-queue.md). No commit below has a cure.

Every run is counted, and none ran with `-busy`. Four to eight shared six cores, and up to 25 for V21. The machine's load was 45 to 105. Data was on a tmpfs, or on ext4 over one.

## What is promised now
B1 to B13 and D1 to D41 stand, within [the limits of the last check](after-the-faster-catch-up.md#what-is-promised-now). These are the changes since 294e0dbc:

| document | promises | in a record here? |
| --- | --- | --- |
| Promises, known issues | More: a conditional STORE's wait for a slow peer is a bug, and no longer a limit. V13's wait is gone. | V13's didn't show. |
| Known issues | **Less:** deliveries to a large account wait while its rebuild is stored. That row has no test, though the page says that each has. | No: the accounts are small. |
| Backups | **Less:** a run rereads a sixtieth of the files that it shares, and not all. So it may share a rotten one for 60 runs, and exit with 0. More: a broken run resumes. | No run let a backup rot. |
| Volumes | Mail moves off a volume while the server serves. A lost one costs no mail and no UID if the peer is up. Old or empty metadata stops the start. | Yes. |
| The off-site copy | It has all that was acknowledged when status says so, and restores a pair or an account as of any time. | No. |
| IMAP | A listing after a failover is quick. | Its answers, but not its time. |

The shared sync, shelves, proposals and the search index promise only that nothing else changes.

## test/check
*Slow* has strace delay every sync by 6 ms, which turns proposals on. *Asleep* is a build that sleeps so long on average before each sync of the metadata, and counts the proposals that a crash has forgotten.

| seed | commit | load and faults | rounds | requests | result |
| --- | --- | --- | --- | --- | --- |
| 9301 | b5485aa2 | `all` | 46 | 382,466 | **D9** (1), **D16** (4) |
| 9302 | b5485aa2 | `power,mid-rebuild,mid-catch-up` | 39 | 145,971 | held |
| 9303 | 50b7ed17 to b5485aa2 | `upgrade,kill-apart,mid-rebuild,power` | 16 | 119,200 | held |
| 9305 | b5485aa2 | operator; default | 17 | 77,236 | **D32** (2): V20 |
| 9305 | 8706fd30 | the same, with the fix | 12 | 45,224 | held, but ended before V20's round |
| 9306 | b5485aa2 | `lossy,packet-flap` | 11 | 105,392 | **D9** (145), **D25** (1) |
| 9307 | b5485aa2 | `shift-volumes,lost-volume,power,mid-rebuild,metadata,restored,bodies` | 9 | 35,887 | **a start was refused**, rightly |
| 9307 | b5485aa2 | the same, doing what that refusal asks | 23 | 89,896 | held |
| 9312 | b5485aa2 | bulk; power cuts, lost disks, damage, `withdraw` | 54 | 42,028 | held |
| 9313 | b5485aa2 | fast; `withdraw,flap,kill-linking,power,empty-disk,old-disk` | 67 | 166,332 | held |
| 9330 | 6dad0aef | slow; power cuts, kills, resets, lost disks | 47 | 114,946 | held |
| 9331 | 6dad0aef | slow; `all` | 38 | 131,911 | held |
| 9333 | 50b7ed17 to 6dad0aef | slow; `upgrade,power,kill-apart,cut,old-disk,slow-disk` | 23 | 71,585 | held |
| 9334 | 6dad0aef | slow; `dying-disk` | 58 | 146,036 | held |
| 9336 | 6dad0aef | asleep 15 ms; `dying-disk,power,kill,kill-both,stop` | 49 | 85,855 | held; 2 or more forgotten |
| 9337 | e6413c3c | asleep 73 ms; 12 accounts; `dying-disk,power,kill` | 30 | 111,117 | **D16** (121); none forgotten |
| 9338 | e6413c3c | slow; `lossy,packet-flap` | 12 | 96,490 | **D9** (407), **D25** (3) |
| 9339 | e6413c3c | slow; `shift-volumes,lost-volume,dying-disk,mid-catch-up,old-disk,full-disk` | 24 | 79,143 | held |
| 9340 | e6413c3c | operator; catch-ups, power cuts, lost disks | 16 | 84,253 | **D41** (2), falsely |
| 9341, 9342 | db47fb1b | asleep 4 ms; light load; `dying-disk` | 83, 84 | 50,126, 67,315 | held; 12 and 26 forgotten |
| 9343 | db47fb1b | asleep 4 ms; `dying-disk,old-disk,empty-disk,metadata` | 55 | 50,221 | held; none forgotten |

## twinlab
| seed | commit | run | result |
| --- | --- | --- | --- |
| 9304 | b5485aa2 | `chaos --faults all --duration 0 --timing` | 44 faults; held; longest wait 2.7 s |
| 9332 | 6dad0aef | the same, slow | Void: the lab can't pause a traced server. We ended it. |
| 9335 | 6dad0aef | the same, asleep 15 ms | 44 faults; held; 2.8 s |
| 9320 to 9326 | 8706fd30 | The seven scenarios other than `network`, with their defaults | All held. |
| 9308, 9309, 9311 | b5485aa2 | `network --fault none`, at 2, 1 and 2 Mbit/s with queues of 10, 20 and 60 ms | **V21**, held, held |
| 9310 | 50b7ed17 | as 9308 | held |
| 9401 to 9406 | a build that logs its samples | three full lines; `loss` twice; `flap` | **V21** twice; the rest held |
| 9410 to 9497 | 8706fd30, and V21's patch | 32 runs of each | See V21's page. |

## The other breaches
They were read in the records and logs.

- **D9, three UIDs.** On a copy-only link each side numbers the same mail for its own clients, and the join gives it a third UID. No side showed over two, so only a client that crosses sees all three.
  That keeps D9's words, but not what the checker makes of B11. The runbook now says so. 9301's was a delivery that was crossing at the break: limit 2.
- **D25.** A flap ended a second full link before it counted as bad, as [L60](../bugs/L60-a-one-way-flap-passed-for-a-stuck-connection.md) left it. The record has one fault for a whole flap. We read the logs only for 9306's.
- **D16 in 9301.** Four commands in the flooded account waited 4.6 to 4.9 s for a starved peer that was catching up. That is limit 4; the last check saw 3.4 s.
- **D16 in 9337.** Both disks were slow, so neither side was healthy, but the judge couldn't know. Those that we read took up to 4.8 s. Most were LISTs, many of them at a checkpoint.
- **D41.** The path of a search index's file has 72 characters in a row that pass for base64. The log had no mail.

Flags, moves, deletions, kills and stops on a copy-only link are now in a record, and held. In 5 rounds of 9306 and 9338, no such link had come after 10 s.

## The changed checkers
No checker was loosened, beyond what is below. Nothing in test/check, or the lab's `history`, `tally`, `chaos` and `scenario`, had changed since 294e0dbc. These were read, and not run:

| checker | verdict |
| --- | --- |
| The simulator excuses a refused snapshot | Looser, and sound: only for want of memory, in the one world in eleven that is given 512 bytes. |
| Its proposals, and its mutations | They only add. Rows that changed follow code that moved, or name the promise that now breaks first. |
| Its rehearsal commits each step | As strict. The error that it drops is kept by the store. |
| `stopAJoin` | As strict. It counts from another moment, and no assertion changed. |
| `losingABatch` logs in again | As strict. It still kills the home only once a listing shows the message. |
| The benchmarks | As strict. Only the new row `offsite` accepts mail in any order, and it compares both ways. |

We added five faults to test/check, and `all` has `dying-disk` from e6413c3c on. We changed one judgement: D41 takes the data folder's path out of a log before it looks for mail.

## Again, after the last fixes
All ran on 18870e8b, six at a time.

| seed | run | rounds or faults | requests | result |
| --- | --- | --- | --- | --- |
| 9350 | check, `all`, of which it reached about 26 of 34 | 27 | 151,288 | **D9** (1) |
| 9351 | `chaos --faults all --duration 0 --timing` | 43 | | held; longest wait 2.1 s |
| 9352 | check, from 50b7ed17; `upgrade,kill-apart,mid-rebuild,power` | 16 | 61,711 | held |
| 9353 | check, slow; `shift-volumes,lost-volume,dying-disk,power,mid-rebuild,mid-catch-up` | 18 | 66,774 | held |
| 9354 | check, as 9340 | 15 | 68,942 | **D9** (1); its backups held |
| 9355 to 9357 | the scenarios `network`, with `loss` and `mtu`, and `restart` | | | held |

Each D9 is one delivery with three UIDs, two on each side. They began -29 and -21 ms from a cut: limit 2.
The simulator, the benchmarks, a fleet (D34) and the off-site copy were not run in this check.
