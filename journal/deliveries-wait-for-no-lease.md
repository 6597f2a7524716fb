# Deliveries wait for no lease

## The problem, and how we knew
A side that died stalled the healthy one for 2 s. A review of 43dbbf6a timed that, and its program is now `twinlab bench failover`. Three waits protected little or nothing:

- After a reset, a side threw away the lease that it held and the notices that it had. So every read waited, though a peer that was only frozen cost most reads nothing.
- A delivery waited for the receipt of its notice, or for the end of the peer's lease. It shows no UID, so that protected only the peer's next look.
- Mail for a folder waited for all of the peer's changes, behind any backlog, though only scripts, names and rights decide where it goes.

## What we built
| change | where |
| --- | --- |
| The lease and the seats outlast a reset. A goodbye or the next link ends them, as the peer then forgets the lease that it gave. | [aftermath.go](../internal/core/protocol/aftermath.go) |
| A peer is *silent* once it has answered nothing for `peer.wait`. A delivery then needs no receipt. A call that waits sends a *probe*, so the silence is known when the wait for the disk is over, and not a receipt's time later. | [silence.go](../internal/core/protocol/silence.go) |
| With a stand-in on a third machine, both waits are the usual round trip and 50 ms. A change keeps its patience with a peer that is only slow, as going ahead costs it a mark. | the same |
| Notices and bids say where the sender's last line is that *steers* mail. A side that has that line files mail in a silence, and ahead of a backlog. What a script rejects or discards still waits. | [steering.go](../internal/core/ledger/steering.go) |

The price is one sentence in [the promises](../docs/promises.md). The simulator works out for itself when a peer is silent, from the heartbeats and probes that have crossed, and excuses only that mail, for one lease.

## What each gains
    twinlab bench failover --round-trip 20ms --packets --mean 4000 --duration 4s --events kill,cut

Each side got 250 deliveries a second, and both together 600 commands, over 1,200 accounts, on four shared cores with data in memory. A cell is the longest wait on the survivor in ms, and the
percentage over 250 ms. Each is one run, and 1.2.0's events lasted 6 s, so compare rows and don't quote them.

| | kill: delivery | kill: read | cut: delivery | cut: for a folder |
| --- | --- | --- | --- | --- |
| 1.2.0 | 1,900; 27 | 1,844; 28 | 1,884; 31 | 1,859; 36 |
| the lease outlasts a reset | 1,827; 38 | 1,778; 6 | 1,825; 47 | 1,822; 44 |
| and no receipt in a silence | 56; 0 | 1,683; 6 | 303; 1 | 275; 0 |
| and a third machine | 71; 0 | 1,108; 7 | 103; 0 | 27; 0 |

The floor in a cut is the wait itself: 250 ms, or 70. The probe leaves an eighth of that after the last answer, and the answer then waits for the outbox and the stand-in. That is the 30 to 50 ms that are left.
`bench hot` on a flapping link has an ack p99 of 75 to 80 ms with a third machine, and 240 to 250 without, which is the wait that buys the second machine.
Behind 10,000 messages of catch-up at 1 Mbit/s, mail that a script files got 451 after 3 s, and now gets its 250.

## What failed, and wrong guesses
- **We took late answers for silence.** On a narrow link they queue behind the peer's backlog, so mail went without a receipt, and a look on a linked pair missed it. `Link.BackedUp` was too slow to tell.
  Any traffic can't count either, as a peer that doesn't hear us goes on sending. Now backlog and the reports of it count, which flow only both ways, and other traffic only if no signal has got past it. For a while the server didn't call that check at all, and a story that failed 3 runs of 16 seemed cured twice by chance. The figures above are from before it did.
- **We let a side that had been alone file by its own records whenever a new link was silent.** A story then filed mail under a name that the peer had changed in the outage. Those records are older than a lease, so it waits again.
- **The mean round trip is useless after a break**, as the late answers lengthen it. The shortest of the last eight isn't.
- **A flood was slowed beside a silent peer,** for up to 2.5 s: 32 unconfirmed deliveries to one account look like one.
- **A side that has just started or been paused** keeps the old wait when it has no link. It has not listened for long enough to call its peer silent.

## What is left
A peer that hears nothing still sends some backlog, and so is found silent up to 0.3 s late: [MU2](bugs/MU2-a-deaf-peers-backlog-passes-for-a-queue.md).
Mail for a folder still waits if a script, a name or a right lies deep in the account's backlog, and gets 451 after 3 s. Those lines would have to cross ahead of the rest.
It also waits on a new link that falls silent before the account has joined, and on a link so narrow that no lease gets through.
