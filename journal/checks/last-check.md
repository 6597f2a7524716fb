# The last check from outside

Somebody who wrote none of the code listed the promises, recorded what clients sent and got back while servers failed under load, and held the record to each.
The machines were virtual, with four cores each. Their traffic went through tunnels and their processors may differ by a factor of two, so rows can't be compared closely.
Every run is counted here. None was repeated to make it pass, and seeds that had failed were played again on later commits.

**No run lost or doubled a delivery, changed its bytes, or gave one UID to two messages.** Three wrong answers were mended on the way.
[On the last commit](#the-whole-check-on-f37f24b), some waits still pass their limits, and starved servers gave three stale looks.

## What is promised, and what checked it
| from | promise | checked by |
| --- | --- | --- |
| the requirements | An acknowledged delivery is never lost, and is on both sides within 60 s. | `kept`, `bytes`, `no-bounce` and `converges` in every record, with bodies read while the link is cut |
| | Each message is there once, and copies that users made are kept. | `once`, `copies` |
| | A UID never names another message, and new ones lie above all that were shown. | `same-message`, `ascending`, `validity`, `caches` |
| | A deletion wins, and flags merge one by one. | `deleted`, `moves`, `flags` |
| | Both sides work while apart, and are identical afterwards. | `available`, `identical` |
| [promises.md](../../docs/promises.md) | A linked pair looks like one server. | `visible`, and the scenarios' `stale` |
| | A partition costs a message one new UID. A slow disk, a narrow link or a backlog costs none. | `renumbering`, and the scenarios' `renumbered` |
| | No command to a healthy server waits more than 3 s. | `prompt` |
| [twinlab's manual](../../cmd/twinlab/README.md#a-peer-that-is-behind-slow-or-silent) | Behind a backlog an open takes under 1 s at p99. Beside a slow disk a command takes under 0.6 s. Nothing ends a link. mbsync gets every message. | `twinlab scenario` |
| [test/README.md](../../test/README.md) | Filtered mail is filed and forwarded once. Moves between accounts lose nothing, and revocations hold. | `twinlab chaos` |
| | One account or stranger can't take the machine. | `twinlab bench bully` |

Not checked here: a fleet, moves between pairs, imports, backups, POP3, databases of accounts, the operator's commands, pruning, and the required sizes.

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

## The whole check, on f37f24b
### Scenarios
Each row of [the table](../../cmd/twinlab/README.md#a-peer-that-is-behind-slow-or-silent) ran at least three times on four cores, once on two, and, but for `list-status`, once on two machines. 193 runs of 201 held.
On two machines the script could crash, freeze or slow only the side beside it, and its `cut` dropped packets where the lab's own resets connections.

| scenario | runs | figures | missed |
| --- | --- | --- | --- |
| `backlog`, 2 to 1,000 Mbit/s, on four cores | 25 | open p99 79-700 ms | none |
| on two cores | 9 | 171-806 ms up to 100 Mbit/s | **all three at 1,000**: 1.0, 1.7 and 4.8 s. The last (seed 100617) also broke `prompt` 91 times, and had **a stale look**. |
| on two machines | 8 | 143-609 ms | **`--mbit 2 --after outage`**: 2.6 s |
| `slow-disk`, 36 of them with `--outage` or `--duration` changed as above, or an outage of 120 s | 96 | p99: acks 263 ms, IMAP 363 ms at most; 179 deliveries a second or more; nothing stale | none |
| `size` | 30 | No link ended. In `rebuild` the owner waited 0.7 s at most. | none, but see below |
| `silence`, on one machine | 4 | longest wait 2.0 s | none |
| on two machines | 5 | | **four**: `prompt`, with waits of 3.4 to 6.6 s |
| `restart`; `mbsync`; `list-status` | 15; 5; 4 | | none |

The scenarios don't judge a huge account's owner during a catch-up. In `size --of promotion` the owner waited 20 to 24 s, and 52 s on two cores; the pair was safe after 62 to 99 s, and 188 s.
In one run of five of `size --of views` the owner waited 13 s on the side that had stayed up. In `backlog` the large account's owner waited up to 14 s, and 32 s on two cores.

### Chaos, whole machines, the bully and the simulator
| run | runs | result |
| --- | --- | --- |
| `chaos --faults all --timing --duration 3m`, half with `--pace 20ms --accounts 12` | 32 | nothing broken, seeds 203, 17201 and 20202 included |
| two minutes at that pace, of lost, old and damaged disks, power cuts and flaps | 18 | nothing broken |
| the same, of flaps alone | 8 | **`prompt`** in two: 3.7 and 4.0 s (seeds 500083, 500121) |
| `--faults all --flood 400`, four of them with `--outage 6s` | 18 | **`prompt`** in 15: 1 to 16 waits, of up to 8.3 s. Nothing else. |
| [faults of whole machines](second-design-check.md#faults-of-whole-machines) under `twinlab drive`, one run with a flood | 2 | no violation in 410,187 events; the longest wait was 2.2 s |
| the same, with each disk full for 20 s, then a's emptied after a power loss, then b's machine destroyed and replaced | 2 | no violation in 493,624 events; 2.0 s |
| `bench bully`, each attack once, on eight cores | 33 | Nobody was refused, and no link broke. **Four missed**: logins' p99 was 692 ms in `spray`; in `botnet` 213, and deliveries' 127; deliveries' 105 in `renames`; `copies` left 1.2 cores at work. |
| the simulator, seeds 1 to 1,000,002, and 60484938 | | none failed; it took 39 minutes of one machine with eight cores |

Of the 59 waits in floods that the reports listed, all were in flooded accounts. 32 came during a rebuild or within 6 s of one, 17 likewise with a narrow link, and 10 with neither, the longest among them.

### Two misses, looked into
**`silence` on two machines.** The waits that we read began in the flap that drops packets for 0.4 s in every 0.6. Heartbeats get through, so the link lives, but `ss` showed a connection of the link at TCP's fourth back-off,
whose waits add up to the 6 s. Four more runs missed three times. 7af9e82 missed in six of six, so it isn't new, though an earlier check's script did not provoke it.
Setting `TCP_THIN_LINEAR_TIMEOUTS` didn't help: 11 of 12 missed, and it was not kept. Eight other scenarios on that build held, but for `backlog --mbit 2` twice (1.3 and 3.0 s).

**`backlog --mbit 1000` on two cores**, which the lab and both servers share. The stale look began 1.8 s after the link, and showed that side's own 48 messages of 97, 1.3 s later: it seems to have given up on the join.
We then ran both commits on each of 28 machines. These machines seemed slower than the hunt's.

| | | runs | held | median of open p99 | broke `prompt` | had a stale look |
| --- | --- | --- | --- | --- | --- | --- |
| `--after outage` | 7af9e82 | 7 | 1 | 1.4 s | 0 | 0 |
| | f37f24b | 7 | 0 | 1.6 s | 0 | 0 |
| `--after partition` | 7af9e82 | 21 | 4 | 1.9 s | 3 | 0 |
| | f37f24b | 21 | 1 | 2.9 s | 11 | 1 |

So both miss, and **after a partition the later commit is probably worse**: its p99 was the higher on 15 machines of 21. We don't know which change did that.

An author then took out four of the day's changes, one at a time, with 18 runs of each build on 18 machines, three at once on each. The medians of open p99 were 1.3 s for 7af9e82, 1.7 s for f37f24b, and 1.4 to 1.6 s for the rest.
Five or six runs of each held, and the one that broke `prompt` and had a stale look was of 7af9e82. So no one change stands out, and the stale look is not new.

### Changed since
After this check the server changed in one place: a slow Sieve script is now noticed on a starved machine too (295988d). `make test` found that, on two cores that other work was also using.

### Changed tests
`TestAServerRecoversFromDamagedMetadataByItself` now stops the server before it chooses the table to damage. It asserts all that it did.
`TestRoundcubeSortsThreadsAndChangesMail` now waits until Roundcube is idle before it searches. Somebody else found it as strict, but for no longer pressing Enter.
`TestAFolderIsSharedInRoundcube` failed once on two busy cores, as the first page after the login never finished loading. We have not found why.
