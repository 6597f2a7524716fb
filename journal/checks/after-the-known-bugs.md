# The promises, after the known bugs were fixed

Checked against [the frozen list](PROMISES.md) by someone who had written none of the server, with every node as its own process on one machine.
**No run lost, doubled or revived mail beyond the documents' limits, or gave one UID to two messages.** Two known bugs still break promises, as they do at 50b7ed17:
R8 (waits of up to 3.8 s after two silences) and [R11](../bugs/R11-three-uids.md) (three UIDs). Reading found one small new one, [V10](../bugs/V10-a-client-overslept-a-retry.md), which is fixed.

Fixes were still arriving, so each run names its commit, and the check was [repeated after the last](#repeated-after-the-last-fixes). That found [V11](../bugs/V11-a-drill-that-replaced-its-clone.md), which lost mail and is fixed, and [V12](../bugs/V12-an-imported-uid-came-back.md), which is open. The 32 cores had a load of 26 to 125. Data was on a tmpfs, or on ext4 over one, but for `make check`'s.

## What is promised now
The requirements B1 to B13 stand. The documents add these to D1 to D41. Each now has its row in [test/README.md](../../test/README.md).

| new promise | in a record here? |
| --- | --- |
| A used spare gets no link and deletes nothing. After `admit` it brings only mail. | Yes, 17 and 19. Those spares had no mail of their own. |
| `undelete` brings each message back once. | Yes, in chaos. |
| Commands that decide whose a name is need the peer. | Only that a refused one changes nothing (D29). |
| An import with `--more` keeps the source's UIDs through a lost disk or machine. | Yes, 6, 11 and 14. |
| Legal holds, `--purge`, and deleted mail giving way; suspends; going back to a replaced machine; quarantine; a second pair; a restored etcd; quotas of 0; LDAP; rows without ids; `+Sent`; odd imports; the warning at 80% | No. They have their own tests. |

### What has been weakened since 50b7ed17
These were decided before the work: mail returns on `undelete`; a STATUS on the other side is enough for a promotion; an admitted machine's deletions and flags are dropped; some account commands, and an account that is being imported,
need the peer; no link with 101206c; no second declared jump; quarantine; what is left after going back to a replaced machine; and K2, K9, X6, B20, O9, U3, H7 and F14's hand edit as limits.

These were not. Most are what a fix has left, and were written down as limits, not as open bugs.

1. **A fleet's side that starts while etcd is away** serves accounts that a restore gave to another pair. T10 was to be cured by a refusal.
2. **A clone of an idle pair's side still links, and its deletions cross,** though it has served clients. The runbook says so, and docs/promises.md does not.
3. **`smith+jones@` goes to `smith@` after a new row** in a database, until the next listing. Only the hand edit was to be a limit.
4. **Both sides declare the other gone, and one is lost:** its clients may miss mail.
5. **A pause that no clock counts** shows stale mail for 2 s. The decided rule implies that.
6. **Another pair can make this one defer mail** by a false claim (SECURITY.md).
7. **An import without `--more`, or in mid-copy, still loses the source's UIDs** with a disk. So J14 is cured only by an option. The first run of seed 2 shows it.

## Every run
*Fast* is `-lease 400ms -pace 10ms -accounts 2`, and *bulk* is `-lease 500ms -accounts 1 -bulk`. *Disks* is lost, old, restored and damaged ones. A run ends by the clock, so a short one doesn't reach every fault.

### test/check: 29 runs with 1.27 million requests, and 4 of 50b7ed17
| seed | commit | load and faults | rounds | result |
| --- | --- | --- | --- | --- |
| 1 | 11959ef4 | default | 20 | **D16** (26): R8 |
| 2 | 11959ef4 | operator; default | 9 | **D9** (1): R11. **D33** (6): it imported without `--more` |
| 2 | 11959ef4 | the same, with `--more` | 7 | **D9** (1): R11 |
| 3 | 11959ef4 | disks | 18 | held |
| 4 | c41549c2, first probe | `all` | 33 | **D16** (2): R8 |
| 6 | 11959ef4 | operator; 1 s lease; disks, cuts | 20 | held |
| 7 | c41549c2, sleeps of a minute | fast; `withdraw,flap` | 26 | held |
| 8 | 11959ef4 | bulk; `all` | 26 | **D25** (1): the relay |
| 9 | 901874bc | `two-silences` | 5 | **D16** (30): R8 |
| 11 | 901874bc | operator; `all` | 26 | **D9** (1), **D16** (14): R11, R8 |
| 12 | c41549c2, first probe | 12 quiet accounts; the link, pauses, slow disks | 18 | held |
| 13 | 901874bc, probe | 9 quiet accounts; those, and hung and empty disks | 22 | held |
| 14 | 901874bc | operator; 1 s lease; `new-machine` | 1 | **D17** (1): the machine was refused. D15 and D36 once each, as the run was ended |
| 14 | 901874bc | the same, with an operator who follows the runbook | 13 | held |
| 15 | just after 901874bc, `-race` | `-busy`; the link, pauses, kills | 10 | held; no race |
| 17 | 901874bc | `drill,admit` | 5 | held |
| 18 | probe, with the side's bell taken out | `reset,pause,flap` | 3 | held; the probe fired |
| 19 | 4388dd20 | `drill,admit`, kills, pauses, lost disks | 20 | held |
| 20 | 4388dd20 | fast; `all` | 45 | **D25** (3): the relay |
| 1 | 50b7ed17 to 11959ef4 | `upgrade,kill-apart` | 7 | held |
| 10 | 50b7ed17 to 901874bc | `upgrade,withdraw`, lost and old disks | 14 | held |
| 1 | 901874bc, bd45b5c1 | `make check`, once each | 6 each | held |
| 1 | 4388dd20 | the same six times, two at once on one shared core, at nice 10 | 6 each | held |
| 2 | 50b7ed17 | operator; default | 8 | **D9** (1): R11 |
| 9 | 50b7ed17 | `two-silences` | 5 | **D16** (20): R8 |
| 8, 20 | 50b7ed17 | bulk, and fast; `slow-join` | 14, 8 | **D25** (17, 4): the relay |

"The relay" is `slow-join`'s silences of 260 ms, which end a link whose lease is 500 ms or less.

### twinlab
| run | commit | result |
| --- | --- | --- |
| `chaos --faults all --duration 0 --timing`, seeds 1 and 2 | 11959ef4, 4388dd20 | No violation in 44 and 45 faults. The longest wait was 2.3 s. |
| `scenario silence`, `restart`, `mbsync`, `list-status` | 11959ef4 | All ok. The longest wait in a silence was 2,075 ms. |
| `scenario slow-disk`: running, power-cuts, partition | 901874bc, 4388dd20 | All ok. |
| `scenario size`: message, promotion, store | 901874bc, 4388dd20 | All ok. The promoted account's owner waited 41 s. |
| `scenario backlog --after partition --mbit 20` | 4388dd20 | Ok. |
| `scenario backlog`, three times | 901874bc | **Missed once**: an open's p99 was 1,544 ms, against a limit of 1,000. Then 866 and 849. |
| The same, beside those last two | 50b7ed17 | **Missed once**: 1,207, and then 574. So this machine can't tell the two apart. It needs a quiet one. |

## Promise by promise
| promise | verdict |
| --- | --- |
| B1, D1, D2, D3 | Held, through power cuts and full disks too. |
| B2, D17 | Held, but for a new machine on which account commands were run before its first link. That waits for `admit`, as is now intended. |
| B3, B4, D4, D5 | Held. |
| B5, B6, D6, D7, D8 | Held, with the longer jumps. |
| B7, B8, B13, D11, D12, D13 | Held, with deleted mail kept. The size of metadata was not measured. |
| B9, B10, D10, D14, D15, D18 | Held. |
| B11, D9 | **Broken** for three messages, each made as the link failed: R11. |
| B12 | Not run. |
| D16 | **Broken** in `two-silences` rounds, and in no other: R8. Its p99 behind a backlog is undecided. |
| D19, D21 to D24 | Held. D20 has no judge of its own. |
| D25 | Held with the default lease. |
| D26, D27 | Held, in chaos. |
| D28, D29 | Held for an account file. No run had a database. |
| D30, D31, D32 | Held, with drills too. No run used `declare-gone`. |
| D33 | Exports held, and imports with `--more`. The upgrades lost nothing. They were made in a partition, so they don't show that nothing is renumbered. |
| D34 | Not run. |
| D35 to D41 | Held, but for D39's p99, which was not measured. |

## Clients that sleep, and the side's split lock
Each wait of `Admit` and `Confirm` was read for what can end it, and for who rings then. That found V10. Two cases can oversleep by a quarter of a second or so, and were left:
a promotion that stops being worth waiting for, and a patience that shrinks with the round trip.

A missed wake-up would hide under the limit of 3 s, and a busy account's other clients would cover for it. So a *probe* build looked again every 31 ms, and logged each call that could then go on
although no bell had rung and its time had not come. It logged none in 81,367 requests (13). With the side's bell taken out it logged 9 in 4,277 (18).
The *first probe* was wrong: in `confirm` it watched the bell that it had just begun to listen to, and not the one that it had slept on, so its hundreds of lines said nothing.
Neither can see a wait that the look itself ends, as in V10. For that, run 7 let calls sleep for a minute instead of a lease.

## What changed in the checker
- Its operator imports with `--more`, and runs no account command on a new machine until that has linked. Both are what the runbook says, and both take a case out of the load.
- The faults `upgrade`, `drill` and `admit` are new. A race in a server's log fails the run. It finds its own ports.
- `-busy` takes the machine to be stalled throughout. It judges neither D16 nor D25, allows one more break in each round, and wants a fresh view only once status says so. Only `make check` needs it. Without it the judges are as they were.

### Those changes, read by someone who didn't write them
The code was read, and the checker was not run again.

| change | verdict |
| --- | --- |
| Imports with `--more` | **Accepted:** no judge changed, and [the promises](../../docs/promises.md#the-limits) now state the limit. But every run has the flag, so the runbook's last run, without it, is never under faults here. |
| No account command on a machine that has not linked | **Accepted:** the rule for spares refuses such a machine, and no judge changed. It is wider than the runbook asks: the pause lasts until the pair has caught up, so no command runs on a new machine during its rebuild. Those on the other side, and on a new disk, still do. |
| `-busy` | **Looser, so `make check` is no check of the promises of time.** Without the flag nothing changes. Beyond the list above, it excuses `/readyz` leaving out both sides (D36), and the loss of a damaged body as a cut would. `make check` damages none. The check before a release must run without it. |

## Repeated after the last fixes
By another who had written none of the code, at 57f0e6a4, with no change to any judge, and never with `-busy`. *V11* is that commit with the one-line fix that this check led to, which nobody else has checked.
**No run under load lost, doubled or revived mail beyond the limits, or gave one UID to two messages.** [Aimed cases](#two-late-rules) broke two promises that these runs did not.
Up to ten runs shared 16 cores with the simulator, and the machine's load was 26 to 131. Data was on a tmpfs, or on ext4 over one.

### test/check: 13 runs with 2.63 million requests, and 2 of 50b7ed17
| seed | commit | load and faults | rounds | result |
| --- | --- | --- | --- | --- |
| 31 | 57f0e6a4 | default | 63 | **D9** (2): R11. **D16** (78): R8. **D16** (5): `starve` |
| 32 | 57f0e6a4 | `all` | 62 | **D9** (1): R11. **D16** (3): R8 |
| 33 | 57f0e6a4 | `drill,admit,new-machine` | 19 | held |
| 34 | 50b7ed17 to 57f0e6a4 | `upgrade,kill-apart` | 20 | held |
| 35 | 57f0e6a4 | operator; `all` | 43 | **D16** (20): R8. **D16** (6): `starve` |
| 36 | 57f0e6a4 | fast; `withdraw,flap` | 85 | held |
| 37 | 57f0e6a4 | bulk; default | 79 | **D25** (2): the relay |
| 38 | 57f0e6a4 | 1 s lease; `drill,admit,new-machine,kill-linking,old-disk,restored` | 44 | held |
| 39 | 57f0e6a4 | operator; 1 s lease; `new-machine,empty-disk,old-disk,withdraw,cut` | 39 | held |
| 40 | V11 | `drill,admit,new-machine,empty-disk,old-disk,restored` | 43 | **D9** (2): R11, for one COPY |
| 41 | 50b7ed17 to V11 | `upgrade,new-machine,empty-disk,old-disk` | 32 | held |
| 42, 43 | V11 | `starve` | 11 each | **D16** (15, 4): in 4 rounds, up to 4.2 s |
| 42, 43 | 50b7ed17, beside those | `starve` | 11 each | **D16** (7, 3): in 3 rounds, up to 3.9 s |

Breaches were put down to R8, R11 and the relay by their round's fault and their shape, and were not traced.
The waits in `starve` reached 4.5 s. In 31 and 35 all were the flooded account's on b, as [before](after-the-third-fixes.md#waits-of-3-to-5-s-beside-a-starved-side-limit-4): that is limit 4, which the checker doesn't excuse.

### twinlab: 2 runs of chaos, 17 scenarios and 57,000 seeds
| run | commit | result |
| --- | --- | --- |
| `chaos --faults all --duration 0 --timing`, seeds 3 and 4 | 57f0e6a4, V11 | No violation in 43 and 44 faults. The longest wait was 2.6 s. |
| `scenario backlog`, three times | 57f0e6a4 | All ok. An open's p99 was 185, 222 and 920 ms. Compilers, tests and the simulator shared the third's four cores throughout. |
| `scenario backlog --after partition --mbit 20`, and `--mbit 10` | 57f0e6a4 | Ok: 190 and 95 ms. |
| `scenario silence`, `restart`, `mbsync`, `list-status` | 57f0e6a4 | All ok. The longest wait in a silence was 2,038 ms. |
| `scenario slow-disk`: running, returning, power-cuts, partition | 57f0e6a4 | All ok. |
| `scenario size`: message, store, views, promotion | 57f0e6a4 | All ok. But the promoted account's owner waited 57 s, and all was on both disks only after 92 s: N1. |
| `sim`, 30,000 seeds from 1 | V11 | None failed. |
| `sim`, 27,000 seeds from 700000001 | V11 | **Three failed**, the same as without the fix: [E23](../bugs/E23-a-snapshot-refuses-its-peer.md). |

### Promise by promise, again
| promise | verdict |
| --- | --- |
| B1, D1 | Held under load. **Broken** by an aimed drill, and fixed: V11. |
| B3, B4, D2 to D5 | Held, through power cuts and full disks too. |
| B2, D17 | Held, but for the huge promotion: N1. |
| B5, D6, D8 | Held. No real process had its whole machine rolled back, which E23 needs. |
| B6, D7, D10 | Held under load. **Broken** by an aimed import: V12. |
| B7, B8, B13, D11, D12, D13 | Held. The size of metadata was not measured. |
| B9, B10, D14, D15, D18 | Held. |
| B11, D9 | **Broken** for five messages: R11. |
| D16 | **Broken** in `two-silences` rounds: R8. Beside a starved peer it held only by limit 4. Its p99 behind a backlog held in all five runs. |
| D19, D21 to D24 | Held. D20 has no judge of its own. |
| D25 | Held with the default lease. |
| D26, D27 | Held, in chaos. |
| D28, D29 | Held for an account file. No run had a database. |
| D30, D31, D32 | Held under load, with drills too. No such run used `declare-gone`. |
| D33 | Exports held, and imports with `--more`. The upgrades lost nothing, and were again made in a partition. |
| D35 to D41 | Held, but for D39's p99, which was not measured. |
| B12, D34 | Not run. |

## Two late rules
Nobody had tried to break these. Each broke.

**An import keeps its UIDs when home's peer is lost in a batch.** On real processes, the link was cut when b had 40 UIDs and lacked their bodies. A client fetched there, and b's disk was then lost.
Seven cases ran twice. In the first run the probe dialled a restarted b too early.

| before the fetch | result |
| --- | --- |
| Nothing; the cut comes during it; b restarts; b gets a delivery; `resume`, which b declines | Held. The session was ended or refused, and saw no UID go. |
| `declare-gone` on b, whose witness is then kept, or lost | **Broken:** 16 UIDs went, and came back. [V12](../bugs/V12-an-imported-uid-came-back.md), open. |

**Which spares link unasked (J38 and E22).** A throwaway test of `protocol` drew 150,000 histories of up to seven steps. Production restarted, changed mail, or lost disks and machines. Spares were cloned, copied or restored from it,
linked with each other, restarted, or lost a disk or a witness. After production's next idle sync, a used spare a met the real b, which had to refuse it. No history had half a meeting, a memory snapshot or a rollback of production.

| rules | distinct histories in which it linked |
| --- | --- |
| 57f0e6a4 | **29**: [V11](../bugs/V11-a-drill-that-replaced-its-clone.md) |
| without J38's | 29 |
| without E22's | 0 |
| 57f0e6a4, and b may also restart before the meeting | **30** |
| the same, with V11's fix | 0 |

With that fix the simulator's 30,000 seeds pass, E22's three among them.
