# The promises, after the faster catch-up and rebuild

Checked against [the frozen list](PROMISES.md) and [today's promises](../../docs/promises.md) by someone who had written none of the server, with every node as its own process on one machine.
**No run lost, doubled or revived mail beyond the documents' limits, gave one UID to two messages, or showed a stale folder.**
Some deliveries that were crossing at a break got three UIDs, and a few commands in flooded accounts waited over 3 s.

Every run is counted. No judge was changed, and none ran with `-busy`. Up to eight runs shared seven cores, which were all but saturated for seeds 9101 to 9114; the machine's load was 38 to 113.
Data was on a tmpfs, or on ext4 over one. A run ends by the clock, so a short one doesn't reach every fault.

## What is promised now
B1 to B13 and the five promises stand. Since fcbe0728, docs/promises.md has changed so:

| change | promises | in a record here? |
| --- | --- | --- |
| Two silences with only a moment between them get 2.75 s together. | more | Yes. No `two-silences` round had a wait over 3 s; [the last check](after-the-known-bugs.md) had dozens. |
| Mail may be promoted more than once: if it was crossing at the break, if the link fails as the new UIDs cross, or if it was hidden and sent again. | less than B11 and D9 | The first. The checker still reports it. |
| Clients wait for a slow peer that is still catching up; a conditional STORE for any slow peer. | less than D16 | Probably the first, in 9116. |
| A link that stalls again and again, a path that narrows a hundredfold, mail that comes faster than the link carries it, a server without CPU, a huge promotion. | less than B2, B9, D16 and D25 | No. |
| A rolled-back machine's clients may miss mail, and after an earlier replacement it may serve until `admit`. | less than B6 | No. |
| An account that is being imported needs the link, even after `declare-gone`. | less service, no returning UID | No. |

So several known issues became limits, and were not cured. Against the frozen list they are still breaches.

## Every run
*Fast* is `-lease 400ms -pace 10ms -accounts 2`, and *bulk* is `-lease 500ms -accounts 1 -bulk`.

### test/check
| seed | commit | load and faults | rounds | requests | result |
| --- | --- | --- | --- | --- | --- |
| 9101 | 64cadc8f | `all` | 35 | 242,297 | **D9** (5) |
| 9102 | 64cadc8f | `-pace 25ms`; `empty-disk,old-disk,new-machine,restored,power,kill-linking` | 13 | 114,830 | held |
| 9103 | 64cadc8f | bulk; `empty-disk,old-disk,kill-linking,kill-apart,backlog,withdraw,metadata` | 23 | 19,943 | held |
| 9104 | 50b7ed17 to 64cadc8f | `upgrade,kill-apart,empty-disk` | 11 | 61,038 | held |
| 9105 | 64cadc8f | operator; default | 10 | 34,416 | **D9** (1) |
| 9107 | 64cadc8f | fast; `withdraw,flap,kill-linking` | 39 | 76,292 | held |
| 9109 | 019c4be4 | `mid-rebuild` | 21 | 82,804 | held |
| 9110 | 019c4be4 | 12 accounts; `mid-rebuild,mid-catch-up` | 20 | 159,292 | held |
| 9111 | 019c4be4 | bulk; `mid-rebuild,mid-catch-up` | 43 | 38,119 | held |
| 9112 | 019c4be4 | `drill,admit,new-machine,old-disk,two-silences` | 20 | 93,266 | held |
| 9113 | 019c4be4 | operator; `kill,stop,cut,pause,empty-disk,old-disk,new-machine,kill-both` | 18 | 54,342 | **D9** (1) |
| 9114 | 50b7ed17 to 019c4be4 | `upgrade,mid-rebuild,mid-catch-up,old-disk` | 12 | 51,503 | held |
| 9116 | 30bc8969 | `two-silences,starve,mid-rebuild,restored,power` | 15 | 100,792 | **D16** (1) |
| 9118 | 30bc8969 | 500 ms lease; `new-machine,old-disk,restored,mid-rebuild,withdraw,metadata,bodies` | 40 | 73,302 | held |
| 9119 | 31f5e18e | `all` | 16 | 123,854 | held |
| 9120 | 50b7ed17 to 31f5e18e | `upgrade,kill-apart,mid-rebuild` | 13 | 49,871 | held |
| 9121 | R17's draft | `flap,two-silences,mid-rebuild,mid-catch-up,old-disk,reset` | 15 | 55,215 | held |
| 9122 | R17's draft | fast; `withdraw,flap,kill-linking,empty-disk,old-disk` | 37 | 122,286 | held |

*R17's draft* is 9bd25152, the link that only copies on a bad network, on a base without batches, watermark or snapshots. Whether a link became copy-only in those runs was not looked at.

### twinlab chaos
All had `--timing`. *Flood* is `--faults empty-disk,old-disk,rebuild-crash,power-cut,lose-apart,new-machine,old-machine,kill --outage 4s --flood 200`.

| seed | commit | run | faults | longest wait | result |
| --- | --- | --- | --- | --- | --- |
| 9106 | 64cadc8f | `--faults all --duration 0` | 43 | 2.4 s | held |
| 9117 | 30bc8969 | the same | 46 | 2.0 s | held |
| 9108 | 64cadc8f | flood, 3 minutes | 23 | 3.9 s | **`prompt`** (3) |
| 9115 | 30bc8969 | flood, 150 s | 28 | 6.3 s | **`prompt`** (1) |
| 9115 | fcbe0728, for comparison | the same | 24 | 4.0 s | **`prompt`** (1) |

## The breaches
They were read in the records, and not traced in the server.

- **D9, three UIDs.** Each was a delivery that began within 0.4 s of a break. Each side gave it at most one new UID. That is [R11](../bugs/R11-three-uids.md), now limit 2.
- **9116.** A UID EXPUNGE in the flooded account waited 3.4 s beside a starved side that was catching up: limit 4. 50b7ed17 did so in the last check.
- **9108.** Three commands on the flooded folder waited 3.1 to 3.9 s on the *sound* side, from about when its peer was lost until under 3 s into the rebuild. The cores were saturated, and other accounts' commands took up to 2.5 s then.
  Only "machines that aren't starved" excuses it.
- **9115.** One listing of 11,897 messages took 6.3 s on a side that was being rebuilt, beginning 4.6 s after the last crash. No other IMAP command in that account took 0.7 s meanwhile, so its records had crossed. A listing reads a header of each message, so it probably waited for bodies from the peer: limit 4. With fcbe0728 a listing on that side took 4.0 s, at the same point of the run. One run of each does not say which is slower.

## Promise by promise
| promise | verdict |
| --- | --- |
| B1 to B4, D1 to D5, D17 | Held, through power cuts, full disks, and crashes in mid-rebuild and mid-catch-up. |
| B5, B6, D6 to D8, D10 | Held. |
| B7, B8, B13, D11 to D13 | Held. The size of metadata was not measured. |
| B9, B10, D14, D15, D18 | Held. |
| B11, D9 | Held only by the new limit. |
| D16 | **Broken** for five commands, above. Its p99 behind a backlog was not measured. |
| D19, D21 to D25 | Held. D20 has no judge of its own. |
| D26, D27 | Held, in chaos. |
| D28, D29 | Held for an account file, in 9113 with shared proofs of logins. No run had a database. |
| D30 to D32 | Held, with drills too. No run used `declare-gone`. |
| D33 | Exports held, and imports with `--more`. The upgrades lost nothing. They were made in a partition, so they don't show that nothing is renumbered. |
| D35 to D41 | Held, but for D39's p99, which was not measured. |
| B12, D34 | Not run. Nor were the scenarios or the simulator. |

No run had more than a few dozen accounts, or a folder of more than some tens of thousands of messages. So they say little of full batches of joins, or of snapshots that queue for room. The link was a relay, which loses no packets.

## What changed in the checker
It only cut the link during a rebuild, and killed a side only once as a catch-up began. The new faults `mid-rebuild` and `mid-catch-up` flood the pair and narrow the link,
and then kill either side, or cut its power, soon after each of three links in a row. `mid-rebuild` loses its disk at rest, so that no loss is excused. Neither judges waits on that link.
`all` has them from 30bc8969 on, so a seed now draws other faults there.

## Again, after the last fixes
Repeated by someone else, who had written neither the server nor the checkers. 442ad6de has the copy-only link with R19 to R23, S55, S56 and the side's locks; ab9c9de1 adds S57.
**No run lost, doubled or revived mail, gave one UID to two messages, answered wrongly or hung.** Of 21 runs, five failed: two for three UIDs, and three for waits of 3.2 to 4.0 s.
Up to 14 runs shared twelve cores, and the machine's load reached 72. Data was on a tmpfs, or on ext4 over one. Times were judged in every run.

| seed | commit | run | rounds or faults | requests | result |
| --- | --- | --- | --- | --- | --- |
| 9201 | 442ad6de | check, `all`, and reached all | 34 | 287,067 | **D9** (2) |
| 9202 | 442ad6de | check, `mid-rebuild,mid-catch-up,old-disk,empty-disk,flap,two-silences` | 28 | 105,763 | **D16** (2) |
| 9203 | 442ad6de | check, fast; `withdraw,flap,kill-linking,empty-disk,old-disk,mid-rebuild` | 58 | 142,166 | held |
| 9204 | 50b7ed17 to 442ad6de | check, `upgrade,kill-apart,mid-rebuild,flap` | 18 | 60,308 | held |
| 9210 | ab9c9de1 | check, `all`, but reached no `flap`, `full-disk` or `metadata` | 30 | 255,147 | **D9** (3) |
| 9212 | ab9c9de1 | check, `mid-rebuild,narrow,slow-join,backlog,empty-disk,old-disk,flap` | 21 | 95,151 | held |
| 9205 | 442ad6de | chaos, `--faults all --duration 0 --timing` | 42 | | held; longest wait 2.4 s |
| 9211 | ab9c9de1 | the same | 45 | | held; longest wait 2.2 s |

`twinlab scenario network` refused no delivery, and gave no message more than two UIDs. In the first four rows the first figure is of 442ad6de, and the second of ab9c9de1.
*Slow* is `--rate 2 --length 60s`, on ab9c9de1. *Crossed* is how much of the mail that b took in the fault a client of a had read by its end.

| seeds | fault | longest wait, s | linked after, s | crossed | result |
| --- | --- | --- | --- | --- | --- |
| 9206, 9213 | `mtu` | 1.7, 2.0 | 0.3, 0.3 | | held |
| 9207, 9214 | `flap` | 1.8, 2.1 | 5.7, 5.9 | 2 of 590, 4 of 599 | held |
| 9208, 9215 | `loss` | 1.9, 0.8 | 5.6, 5.6 | 133 and 89 of 600 | held |
| 9209, 9216 | `path` | 1.5, 1.6 | apart for 0.3, 1.1 | | held |
| 9217 | slow; `loss` towards b | 0.3 | 5.2 | 119 of 120 | held |
| 9218 to 9221 | slow; `flap` towards a | **4.0, 3.8**, 1.9, 0.6 | 5.3 to 5.5 | 11, 12, 18 and 6 of 120 | **`prompt`** (5), **`prompt`** (1), held, held |
| 9222 | the same on fcbe0728, for comparison | 7.5 | 0.1 | 1 of 121 | **`prompt`** (32) |

### What broke
These were read in the records and logs, and not traced in the server.

- **Two silences held commands for 3.7 s,** where 2.75 s is promised. A new link came in the moment between them: [V13](../bugs/V13-a-new-link-between-two-silences.md), open.
- **A one-way flap held commands for up to 3.98 s** at its start. In 9218 the first link was ended as stuck, and a second full one was made before the network counted as bad.
  That is the limit for a link that stalls again and again. The scenario allows 4 s itself, but also applies `prompt`'s 3 s, so it fails. Seeds 9219 to 9221 were run to see how often.
- **Little mail crosses a fast flap,** though the promises said that mail still crosses. No judge looks at that. In 9218 the copy-only link timed out every 17 s.
- **D9.** A delivery in 9201, and one and two APPENDs in 9210, each begun within 0.3 s after a `one-way` break began. That is [R11](../bugs/R11-three-uids.md), a limit.

**No link became copy-only in any run of test/check**, whose relay loses no packets. So here only the scenario tried that link, with deliveries to both sides and readers on one.
Flags, moves, deletions, stops and restarts on it, and so R19, R21 and R22, were in no record. Nor did any run have an operator.

### The changed checkers
| checker | verdict |
| --- | --- |
| `mid-rebuild`, `mid-catch-up` | Sound. No judge changed, and the older faults do as they did. They judge no wait. They don't check that a crash fell before the rebuild's end. If status doesn't say safe within a minute, the disk is lost anyway, with the usual excuse. |
| The simulator's `sharesCommits` | As strict. It changes the disk and no judge, and nothing else goes by a seed's remainder by 19. Most replayed seeds get the other disk, but each of their bugs is also cited by a test with no seed. Only read. |
| The tests of E13 to E15 | Sound, and better than seeds. We took out each fix, and its own test failed, and neither of the others. |
| W1's tests | Stricter: the expected failure allows under 100 s, where it allowed any wait. It is 77 s. The new test of a first large message fails with the old 128 KiB. |
| N2's tests | Stricter: the control is now outside the expected failure, and twenty pairs have a bound of 13 s. They take 9.9 s. |
| The tests of S55, S56 and R22 | Sound. Each failed when we took out its fix. |
| Those of R19 to R21, R23 and S57 | They only add; R19's now waits for both sides. They pass. We didn't see them fail. |
| `TestPure` allows `atomic.Bool` | Looser by one name, and harmless. It can't wait, and `atomic.Int64` was allowed already. |
| `losingABatch` | As strict. It now looks again after a refused FETCH, but still kills the home only once a listing shows the message. No assertion changed, and both of its tests pass. |
