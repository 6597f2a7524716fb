# The last check from outside

Somebody who wrote none of the code listed the promises, recorded what clients sent and got back while servers failed under load, and held the record to each.
The machines were virtual, with four cores each. Their traffic went through tunnels and their processors may differ by a factor of two, so rows can't be compared closely.
Every run is counted here, each had a seed of its own, and none was repeated to make it pass.

## What is promised, and what checked it
| from | promise | checked by |
| --- | --- | --- |
| the brief | An acknowledged delivery is never lost, and is on both sides within 60 s. | `kept`, `bytes`, `no-bounce` and `converges` in every record, with bodies read while the link is cut |
| | Each message is there once, and copies that users made are kept. | `once`, `copies` |
| | A UID never names another message, and new ones lie above all that were shown. | `same-message`, `ascending`, `validity`, `caches` |
| | A deletion wins, and flags merge one by one. | `deleted`, `moves`, `flags` |
| | Both sides work while apart, and are identical afterwards. | `available`, `identical` |
| [promises.md](../../docs/promises.md) | A linked pair looks like one server. | `visible`, and the scenarios' `stale` |
| | A partition costs a message one new UID. A slow disk, a narrow link or a backlog costs none. | `renumbering`, and the scenarios' `renumbered` |
| | No command to a healthy server waits more than 3 s. | `prompt` |
| [benchmarks.md](../../docs/benchmarks.md#a-peer-that-is-behind-slow-or-silent) | Behind a backlog an open takes under 1 s at p99. Beside a slow disk a command takes under 0.6 s. Nothing ends a link. mbsync gets every message. | `twinlab scenario` |
| [test/README.md](../../test/README.md) | Filtered mail is filed and forwarded once. Moves between accounts lose nothing, and revocations hold. | `twinlab chaos` |
| | One account or stranger can't take the machine. | `twinlab bench bully` |

Not checked here: a fleet, moves between pairs, imports, backups, POP3, databases of accounts, the operator's commands, pruning, and the brief's sizes.

## Two rounds whose records were lost
This section is second-hand: another checker's records were lost, and we have only what was remembered of them.

On 584f537 nothing was lost, doubled or misnumbered, and the scenarios held on one machine and on two. Three simulator seeds of 500,000 failed; the last of them, 60484938, was mended in 7e49ecc.
The owner in `size --of promotion` waited 22 to 32 s. `prompt` broke in floods, and on a narrow link in 3 of 25 chaos runs without a flood (seeds 203, 17201 and 20202, up to 5.9 s).
A round on a7ff74b was cut off just after it had seen **one stale look**, in an unknown scenario.

## The hunt for that stale look
The scenarios ran on one machine, on all four cores or under `taskset -c 0,1`, and on two machines [as before](second-design-check.md#the-scenarios-on-two-machines).
Meanwhile an author found [one cause](../stale-look.md) by reading, and mended it in 1a48549. We never saw that one.

| commit | runs | missed |
| --- | --- | --- |
| 7af9e82 | 243 of `backlog`, `slow-disk`, `restart` and `list-status`; 83 were on two cores and 42 on two machines | none |
| 1a48549 | 213 of `backlog`, `slow-disk`, `restart`, `size` and `silence`, as documented | two opens' p99: 1,076 ms at `--mbit 2`; 1,035 ms at `--mbit 1000 --after partition` on two cores |
| | 55 with shorter outages, shorter runs or fewer accounts | none |
| | 15 of `slow-disk --iops 20 --when partition --duration 10s` | IMAP's p99 in two: 721 and 954 ms |
| | 13 of `slow-disk --iops 20 --when partition --outage 60s --duration 15s` | **a stale look in four** (seeds 100323, 100525, 100531, 100624); IMAP's p99 in nine, up to 1,018 ms |

**The second cause.** We read three of those four records. In each, a SELECT reached the slow side under a second after the link was back, and was answered 7 to 11 s later with that side's own view: 4 messages of 60, say.
A side that is alone gave a join one second. After a long partition its own disk needed longer, so it gave up, and then waited for that same disk before it could answer.
The p99 is that second too, on the healthy side, in accounts that the slow side had never served.

| other runs | |
| --- | --- |
| `chaos --faults all --timing --duration 3m`, half with `--pace 20ms --accounts 12` | 17 runs, nothing broken |
| the same with `--flood 400` | **`prompt`** in 5 runs of 8: 1 to 26 waits, of up to 9.0 s (seeds 101508, 101604, 101703, 101706, 101805). Nothing else. |
| three more chaos runs | cut off when we gave the machines back |
| [faults of whole machines](second-design-check.md#faults-of-whole-machines), on 1a48549 | no violation in 263,632 events; the longest wait was 2.2 s |
| the simulator on 7af9e82, 100,000 seeds from 70000001 | none failed; 60484938 still did |

## Two checks on the way
| commit | runs | result |
| --- | --- | --- |
| 21a05a8 | 46 scenarios, ten of them after partitions of one or two minutes beside a slow disk | all held |
| | 16 of `chaos --faults all` | **`deleted`** once (`--pace 20ms --accounts 12 --seed 17201`) |
| | 11 with `--flood 400` | **`prompt`** in nine: 1 to 9 waits, of up to 6.9 s |
| | 400,000 simulator seeds from 80000001 | none failed |
| 758374c | 15 of `chaos --faults all --duration 2m --pace 20ms --accounts 12` | nothing broken |
| | 45 with `--faults flap`, alone or with a few others | **`prompt`** in five, with waits of up to 4.0 s (seeds 500012, 500022, 500083, 500121, 500162) |

**The deletion that did nothing.** On a flapping link, b stored a message's UID but not its body, and so withdrew that UID while apart. On a, which had the body, a session's UID EXPUNGE was waiting for the next join.
The join gave the message a new UID, and the old one no longer named it, so the command said OK and left it there. 758374c mends that.

**The waits on a flapping link** are all alike. A silence ends just short of the lease. The link then works for under 0.2 s, which renews the lease but doesn't finish the command, and a second fault costs a whole lease more.

**The waits in floods** were all in flooded accounts. Of the 26 that the reports listed, 17 were on a narrow link. The other nine, of up to 4.4 s, came while a side was being rebuilt, or just after.
