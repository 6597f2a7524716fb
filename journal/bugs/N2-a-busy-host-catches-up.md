# N2: clients wait while all of a busy host's servers catch up

**Partly fixed, and [a known issue](../../docs/known-issues.md).** Busy hosts no longer end links or show stale folders. A catch-up now [pauses on a host that is short of CPU](#pausing-on-a-crowded-host). The wait for an overloaded disk remains, and nothing proves that it must.

- **You see:** Clients wait after a host's reboot or outage.
- **When:** All of its servers catch up at once. With over twenty on four cores a wait can reach 4 s, and on a very slow disk 10 s.
- **What to do:** Run fewer servers on each host.
- **Found by:** the review of 101206c.
- **Showed:** with 20 servers on four cores, clients waited up to 12 s after a repair ([600 pairs](../checks/600-pairs.md)); that run was not repeated. In a model, twenty pairs share two hosts, each of which serves four reads or syncs at a time. At 100 ms each a listing takes 6 to 9 s. At 150 ms links ended, and listings lacked the other side's mail, at 101206c too.
- **Cause:** a client's work queues with twenty catch-ups. Once a call waited a lease behind the neighbours', its server had finished nothing for that long, and took its disk for hung. Both sides did, and each then served apart.
- **Fix:** heartbeats say whether the sender's disk has lately taken half a lease for something. A side leaves so that its peer's clients need not wait, so beside such a peer it stays, until one call has taken fifteen leases. Slow reads that end also show that a sync is only queueing.
- **Cost:** one field in a heartbeat; 101206c never sets it. A side whose own disk is that slow waits 30 s for a peer that has really hung.
- **Test:** `TestBusyHostsEndNoLink...`, `TestAHungSideLeavesAPeerThatIsSlow`; `TestClientsWaitOnlyFor...`; and `TestClientsDoNotWaitLongOnAHost...`, which is expected to fail.
- **Left:** the wait, in that model. Once the link is back a look must have its account's records from both disks, which takes some reads and syncs in a row, each behind the neighbours' queue. A server can hold back only its own share of that queue, and at one call each the twenty still make every call five times as slow.
  The review of 50b7ed17 proposed a limit on catch-ups that a host's servers share. Its best case is that nothing catches up but what clients wait for. So the model was run with only those two accounts on each pair, in place of twenty.
  The first listings took 7.0 to 9.8 s, against 9.6 to 10.4. Twenty clients' own reads and syncs fill a host that makes forty a second. So that limit was not built: it would tie a host's servers together, so that one which is frozen holds up the rest.
  A real host, with larger backlogs, does gain: see below.
  If only one host is that busy, a call that waits a lease with nothing else ending still passes for a hang, as the promise allows.
- **Attack:** at 400 ms no listing is stale, but some links end just after the model lifts its fault: new calls are then quick, while those in its queue wait seconds more, which is a hang. None ended before that. A disk that hangs wholly leaves in 2.3 s, also if it was slow before, and in 3.6 s if its peer has just had a sync of 1.2 s.

## Pausing on a crowded host
`twinlab bench fleet --pairs 10 --crowd 2 --duration 150s --mean 16384 --roaming 1 --seed 7`, with `GOMAXPROCS=4`, is half of such a host: ten servers on two cores that are 60% busy, cut off for two minutes.
Their peers and the lab share three more cores. Each row is one run, and all are listed but one that we stopped as it began. Every answer was right, and nothing was refused.

| | waits over 3 s | the longest session, s | in the repair's ten seconds: ack p99, s | session p99, s | safe, s |
| --- | --- | --- | --- | --- | --- |
| 50b7ed17 | **4** | 2.9 | 1.3 | 2.1 | 6.7 |
| 03097b4c, with batches | **5** | 3.5 | 1.8 | 2.9 | 8.2 |
| 5966238d | 0 | 2.7 | 1.5 | 2.5 | 7.5 |
| a trial of pauses, inside the turns and with no end | 0 | 1.6 | 0.7 | 1.1 | 9.6 |
| 5966238d with pauses | 0 | 1.8 | 0.6 | 1.0 | 11.9 |
| twelve pairs: 50b7ed17 | **3** | 2.8 | 1.3 | 2.7 | 9.6 |
| twelve pairs: 72cb05cf, with pauses | **20** | 4.1 | 1.5 | 1.9 | 17.7 |
| the same again | 0 | 2.1 | 1.2 | 1.8 | 15.0 |

The waits include the polls that time the lag. The longest session includes those that sit out the lease as the cut begins.

- **Batches did not help.** A server keeps half of the processors that it sees for clients, and ten that do so keep none. A thread then waited 3 to 5 ms each time it woke, where it had waited 0.1 to 0.2, and an answer takes many of those in a row.
- **The signal** is the kernel's count of that wait, in each thread's `schedstat`. The host is crowded at 0.5 ms for each run, if that is also four times what the threads ran.
  The ratio alone won't do: it was 4 to 5 on the calm host too, as runs are so short. Nor would clients' latency, or late timers: a lone pair's own catch-up raises those.
- **What pauses** is each batch, each long step until a client wants its account, each offer of bodies that comes in, and each read of bulk bodies. Servers share nothing, so a frozen one holds up no other.
- **The bounds.** The crowd may be somebody else's work. So a pause lasts 2 s at most, none comes after a link's first 30 s, and a backlog of under 256 accounts has none. Nor has a link with 50b7ed17, whose clients can't hurry every step.
- **A lone pair** on five cores with the lab (`catchup --mailboxes 15000`) never paused. With all three on two cores, one side did.
- **No client waits for a pause.** With the signal forced on, `bench dense` with 2,000 sessions went through two catch-ups of 30 s, and no command in them took 1.5 s.
- **Tests:** `TestACatchUpPausesOnACrowdedHostAndItsClientsDoNot`, `TestClientsOfANewDiskDoNotPauseWithItsCatchUp`, `TestACrowdThatNeverLeaves...`.
- **So the target is not met.** All twenty waits of that run were one server's, which stalled for 4 s and kept its link. That is not traced, and the disk was shared with other work.
  It was as long as two pauses, so we forced the signal on again, on that disk and with that mail: four pairs then had no long wait.
- **Left:** an offer that a crowded side has already taken arrives at its peer's pace. A rebuild pauses only if there is a backlog too. The 600 pairs were not run again.

## A whole host
`twinlab bench fleet --pairs 20 --crowd 4 --duration 150s --mean 16384 --roaming 1`, with `GOMAXPROCS=4`: twenty servers on four cores, and their peers and the lab on seven more. The stores were in memory, so no disk was crowded.
These are all the runs, in order. Every answer was right, and nothing was refused.

| | waits over 3 s | the longest session, s | session p99, s | safe, s |
| --- | --- | --- | --- | --- |
| 704eb57a | 0 | 1.9 | 0.29 | 8.6 |
| 50b7ed17 | **13** | 4.1 | 1.50 | 15.5 |
| 704eb57a | 0 | 1.9 | 0.38 | 8.6 |

## The syncs that nobody waits for
`TestClientsWaitOnlyForTheirShare...` failed about one run in fifty, with 13.4 to 14.1 s against its 13. The hosts of that model are busy for the whole wait, so the wait is the number of calls.
We counted them by caller. Of some 530 on one host, 129 to 162 were the witness's sync, and 41 to 80 that of the outbox's end: each offered every second, on a host where a call then takes a second.

| | the longest first listing of twenty pairs, s | runs |
| --- | --- | --- |
| aa152845 | 11.5 to 12.1, and once 13.4 | 24 |
| the outbox's end takes at most a fifth of the time | 11.0 to 11.4 | 12 |
| the witness too (`lazySync`) | 9.0 to 9.6 | 12 |

- **Cost:** where one sync takes over 250 ms, a power cut can take up to 4 s more of the witness's position, and of the outbox's end. Neither is waited for, and a write that would mislead is still synced at once.
- The run of 13.4 s had one listing that needed a further round. We did not trace why.
