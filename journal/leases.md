# Leases: bounding a client's wait

*Written for the first design: the client's patience, and ending a link for a slow peer, are gone from [the second](second-design.md).*

## The problem
A side may serve alone only after the lease that it gave has run out, and no client of a healthy server may wait more than 3 s, whatever is
wrong with the peer. With plain 2 s leases a one-way link costs 4 s: this side goes on granting until its own lease lapses, and then waits
for its last grant. A peer whose disk is hung or merely slow answers heartbeats for ever.

## What we chose
A grant has a length, and ends no later than any of these:
- half a second after our own lease would lapse;
- half a second after the peer's disk, by its own report, has been stuck for a lease time;
- 2.5 s after our longest-waiting client began to wait.

The last one makes the bound hold for faults that we haven't thought of, since it is measured at the client. A client that reaches it ends the
link, can be served at once, and the link is retried with back-off. A round that is known to be large gets 30 s instead, or one STORE on 100,000
messages would cut the link for everybody.

A new link counts only from the peer's first grant, which it sends after a synced write. So a peer with a hung disk never gets that far.

## What was wrong
The first version counted a client's wait from when it asked. After `kill -STOP` and `-CONT`, a client that had been waiting through the pause
ended each new link within a millisecond, the side served alone, and a plain outage renumbered 40 messages. `twinlab chaos --faults pause`
found it in its first 17 runs. A wait now counts from the end of our own last pause.

The same mistake had a second form, in 5 of the next 16 runs: a client that had waited for a rebuild, which is nobody's fault, ended the link
2 ms after its account joined, and 181 messages were promoted. The clock for blaming the peer now restarts whenever the wait is for a backlog,
a rebuild or our own disk. The lesson is that ending the link is the dearest thing that a side can do, since both sides then serve alone.

A third form: one STORE in five hours of chaos waited 3.11 s, across two quick cuts. By our reading a command's limit on grants was dropped between
its change and its read, and one grant slipped through. The limit was made to last for the whole call. We never reproduced the wait, so the fix is unproven.

A fourth: in the fleet's catch-up, 43 of 100 pairs ended their new link, we believe because a client waited behind *other* accounts' backlog on a full link or
disk. While bulk bodies are crossing, a client whose account hasn't joined now gets `NO [UNAVAILABLE]` after 2.8 s, and the link stays. One run at 1 Gbit/s and 80 ms,
where earlier runs had lost the link once or twice, kept it. The fleet run has not been repeated. The first version of this rule took a 15 ms burst on a
flapping link for a flood, and clients waited 3.5 s; the flood must now have lasted a second.

## One patience for a whole command
The bound was on each call to the store, and a STORE makes three or four. So one waited 3.04 s on a flapping link
([seed 9408](checks/history-checker-runs.md#two-later-rounds)). On the fake clock, with a busy account and a peer whose syncs take half a second, APPEND and COPY took 4.4 s,
STORE 5.4 s and FETCH 6.4 s. An LMTP transaction for 100 addresses of one account took 8 s over a healthy 80 ms link.

A session now tells the store where a command begins and ends. The price is that a peer which is that slow loses the link, and mail may be renumbered.
We had refused to pay that before, but the promise has no exception for it. Four things keep a healthy link from paying too:
- **The clock runs only while a call waits.** A deadline from the command's start would count a slow upload, or a SEARCH through bodies, against the peer.
- **The limit on grants lasts between calls, but only for half a second.** Without it a whole lease slips through: 3.5 s in the test of a flapping link.
  If it never lapsed, a client that dawdled in an APPEND would end the link.
- **A command of many parts begins anew for each.** Otherwise a long FETCH, a LIST with STATUS, and IDLE each ended a healthy link of 300 ms.
- **The link doesn't end before the lease that we gave has run out,** as nobody could be served any sooner.

A transaction's recipients share one limit, and now wait for the peer's disk side by side. A shared limit alone would have acknowledged the later ones from one disk.

### A backlog was too easy an excuse
With that much, 2 of 189 runs still had a wait of 3.03 and 3.06 s, both on a flapping link. By our reading of the records, a few seconds apart had left an account
with what counts as a large backlog. That excused the peer, restarted the client's clock, and let the peer have a whole lease just before the next cut. Our first guess, a stall of the
server's own disk, was wrong: deliveries had gone on meanwhile. `TestABacklogIsNoExcuseOnAFlappingLink` shows that story taking 3.1 s. Size is now an excuse
only once heartbeats have come without a gap for 1.5 s. We didn't try to limit grants all through a backlog: every long catch-up would run on the last of its lease.

### DONE waited for any number of looks
Then two clients waited for the answer to IDLE's DONE: 3.28 s on a flapping link, and 1.01 s on a healthy one of 80 ms, just after a planned restart. On a busy folder another look
is always due, `select` chose between that and DONE by chance, and each look had a patience of its own. DONE now cancels the look that is under way. The other long waits
that we read (2.80 and 2.97 s) were in IDLE too, except 2.79 s while a rebuilding peer was killed twice.

### Round trips
A command's later reads used to wait for all that other clients had changed meanwhile. They now need only what was there at its first read, or its last change. On a busy
account a STORE takes at most two round trips away from home, where it took over four. At home it takes four, as each read waits for the verdict that is in flight.

That was meant to cure the 1.07 s that two STOREs waited [as a peer came back from SIGTERM](checks/separate-machines.md), and it doesn't help the worst case. On the fake clock at 80 ms, the longest
STORE across a planned restart went from 0.56 to 0.39 s away from home, and stayed at 0.63 s at home. In 14 runs each of `chaos --faults stop`, the longest wait was 0.46 to 0.88 s before and 0.46 to 0.94 s after.

### The runs
Each was `twinlab chaos --timing --duration 3m`, three to six at once on machines of four cores. A third or more had `--faults flap`, and the others `all` or `kill,stop,pause`,
with the four loads of [the earlier rounds](checks/history-checker-runs.md#two-later-rounds). The checker was not changed.

| server | runs | longest wait | violations |
| --- | ---: | ---: | --- |
| before | 58 | 2.74 s | none |
| one patience | 313 | 3.06 s | `prompt`, one command each in seeds 12222 and 13234 (`--faults flap --pace 50ms`) |
| and a steady link; all with `--faults flap --pace 50ms`, those two seeds 28 times each | 140 | 2.98 s | none |
| the same, under all faults | 252 | 3.28 s | `prompt`, one DONE each in seeds 17428 (`--faults flap --pace 50ms`) and 16330 (`--faults all --pace 50ms`) |
| and DONE cancels the look; those two seeds and 9408 among them | 80 | 2.61 s | none |

The failures are rare, and the old server's runs had none, so the fake clock's tests are the better evidence. The record of the 2.98 s wasn't kept.

Needless breaks: in 28 pairs of runs with `--faults kill,stop,pause`, before and with one patience, neither server ended a link for a client, and they renumbered mail in the same runs.

## One impatient client ended three links
A client that has waited through a cut can run out of patience on a link that is too young to excuse a backlog, and ends it. The peer's clients then sat out the lease that the peer had given,
met the next link with half a second of patience left, and ended that. [On separate machines](checks/separate-machines.md), at 80 ms, the sides did so three times in turn, and both served alone seconds after the last fault.

The side that gives up now hands its lease back. If the peer has served alone since the last catch-up, its clients are served at once, and bring no wait to the next link
(`TestOneImpatientClientEndsOneLink`: two links, where it took three). Any other peer ignores that, as it has nothing to be promoted yet. So the first cut can still happen, and a second, but by our reading no third.
We thought of linking again with no back-off, but the next link is then steady in time only if the first was cut within a second.

What we got wrong on the way:
- **A grant could pass the hand-back,** if two goroutines stalled for half a second at the wrong moments. It is now dropped. Only a review's story with injected pauses showed that, and no test guards it.
- **The goodbye put the next link off,** so a restarted side served alone in 3 of 42 stories. The back-off now includes it.
- **At first every peer but a restarted one was freed** (2e40338). `TestBusyFolder` then failed once in `make test` on two cores, with one promotion too many. Starving it on purpose, beside two busy loops, stalls the
  test's own relay, and links end that it doesn't count. So it failed in 8 runs of 14, and in 3 of 12 at e1fa69b. With the present rule, and for longer, it failed in 13 of 29, and e1fa69b in 15 of 29.
  The test is unchanged, and can still fail on a machine that is starved for seconds.

## A long step kept the next link away
`TestALongStepHoldsUpNoOtherAccount` hung now and then under the race detector. When a link ended, we waited for every account in use to notice before making the next, so one step on a huge
folder kept all the others apart. That now goes on in the background. The next link still waits if the old one was itself running that step, or had a message for that account, as an account's inbox belongs to one link at a time.

## Two silences with a moment between them
A link that has been silent for 1.8 s, works for a tenth of a second and then dies costs a client up to 4 s: that moment renews the lease, but is too short for the command.
The second design counts only *new* links as young. We could give short leases after any long gap too. But then a link whose heartbeats are answered only every second or two, as on a starved machine,
would end, and that renumbers mail. We chose the wait, and list it as [a known failure](../docs/known-issues.md). The other way was not built.

## A link that flaps faster than TCP resends
On two machines, with packets dropped for 0.4 s in every 0.6, commands waited up to 6.9 s. Heartbeats got through, so the link lived, while TCP doubled its wait on another stream four times.
We tried Linux's `TCP_THIN_LINEAR_TIMEOUTS`, which should stop that doubling, and 11 runs of 12 missed as before. We don't know why, and it is not in the tree. The cure may be to count a stream that is stuck as silence.
