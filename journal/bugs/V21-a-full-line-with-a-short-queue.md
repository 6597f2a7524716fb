# V21: a full line with a short queue is taken for a bad network

**Fixed,** by the second fix below. It came with [copy-only links](../copy-only-links.md): 50b7ed17 kept its link on such lines, in ten runs of ten.

- **Found by:** [L60](L60-a-one-way-flap-passed-for-a-stuck-connection.md)'s runs, and again by `twinlab scenario network --fault none --mbit 2 --queue 10ms --length 15s --seed 9308`.
- **Showed:** nothing was wrong but the load, yet the sides went apart. Clients of a missed mail that b had taken, 49 messages got a second UID, and the sides had not linked again after a minute.
  No message was doubled or mixed up. The runs that end so don't reach the check that all mail is kept.
- **Why it is a bug, and no limit:** the promises do call the sides apart while the network loses over a tenth of its packets. But they also say that a narrow link or a backlog renumbers nothing,
  and here the pair's own mail causes the loss. It lasts as long as the backlog does.
- **Cause:** a queue of one or two packets drops 10 to 25% of the small ones too. It adds 4 to 16 ms to a round trip, and at that width the sampler wants 15 ms or more before a queue explains loss.
- **Tried:**
  - *Calling a path full when it carries near its best rate.* The samples ruled that out. Full lines of 1 to 4 Mbit/s carried 30 to 240 KB/s, and a wide one that lost 20% carried 10 to 320.
  - *Taking 4 ms for a queue while large packets are being lost,* except on a copy-only link ([the patch](V21-a-full-line-with-a-short-queue.patch)). On a calm machine random loss adds 3 ms at most.
    But a busy one adds the rest, so real loss went unnoticed. And on three of the full lines a FETCH then outwaited its client. These are runs of 15 s, up to 25 at once on six cores:

    | | 8 full lines: link ended; mail renumbered; a stale folder | 24 bad networks: a wait over 3 s | longest, s |
    | --- | --- | --- | --- |
    | as it is | 5; 5; 4 | 2, both flaps | 3.8 |
    | with the patch | 0; 0; 0 | 12 | 9.3 |

    Lossy networks are commoner than such queues, so we left it out. One of the five links ended in another way, after 8 s of silence on one connection, and a message had three UIDs.
- **Fix:** a *trial* ([trial.go](../../internal/core/protocol/trial.go)). A side whose score is doubtful, and which is losing large packets, admits no backlog and pushes no body for up to 12 samples.
  Up to six in which TCP is still sending much don't count. If 45 small packets then cross, less ten for each one lost, losses are excused while the line overflows: for 2 s, then 8, then 32.
  The peer need not hold back too, as lost acknowledgements cause few retransmissions. A bad network gets a trial every 15 s, so that its backlog can't keep it bad.

  | full lines of 1 to 4 Mbit/s, with queues of 5 to 20 ms | runs | link ended |
  | --- | --- | --- |
  | before | 3 | 3 |
  | three drafts of the trial | 32 | 0 |
  | now | 12 | 1 |

  These are faults of 8 s, each way and both, at 2 and 20 messages a second, about ten at once on seven cores:

  | | runs | each run's longest wait: median; worst, s | over 3 s; over 4 s | three UIDs |
  | --- | --- | --- | --- | --- |
  | loss of 20%: before | 48 | 0.8; 2.6 | 0; 0 | 0 |
  | two drafts | 54 | 0.9; 3.4 | 1; 0 | 0 |
  | now | 24 | 0.7; 1.7 | 0; 0 | 0 |
  | flap: before | 48 | 1.6; 5.0 | 2; 1 | 0 |
  | two drafts | 54 | 1.7; 7.6 | 2; 1 | 2 |
  | now | 24 | 1.9; 4.1 | 2; 1 | 0 |

  Sixteen runs of earlier drafts on starved cores are left out. Five waited over 3 s, and two of those, flaps with no trial, over 4.
  After 6 s of real loss on a full line of 2 Mbit/s, the sides linked in 19 and 21 s. Before, they had not after a minute.
- **Wrong guesses in the drafts:**
  - *Four large packets are a load.* A wide path that loses 20% takes long to send what it has, so six samples were skipped: the 3.4 s. It must now also be a quarter of the best recent rate.
  - *A trial should suspend the lower threshold that follows a stall.* A flap's second link lived 0.75 s longer, and mail got three UIDs. It now does so only after an outage.
  - *A trial should excuse stalls.* That could hide a flap.
- **What the trial left:**
  - The link that ended was of 1 Mbit/s and 10 ms. It lost 12 to 15% of its small packets even in the trial, just after a pause of the process. Probably they came in bursts that overflowed the queue. Five messages were renumbered. The sides linked again after 29 s, and had not copied all mail when the run gave up.
  - Every wait over 4 s and third UID in the table was a flap towards a that got a second full link, which [L60](L60-a-one-way-flap-passed-for-a-stuck-connection.md) leaves. The runs are too few to say whether trials make that likelier.
  - A trial doesn't hold back new flags and other metadata. A line that those alone fill was not tried.
  - With the link kept, a FETCH outwaited its client's 30 s in 15 runs of 44, against 1 of 10 with 50b7ed17. These lines are offered up to four times what they carry, and probably longer requests wait behind all shorter ones.
    One run of a draft, at 1 Mbit/s, had not copied all mail after 5 minutes. 50b7ed17 took 4.4 in the one that we timed.
- **Why the trial failed:** we logged the samples of a run that it lost. It convicted on losses that were our own, in three ways:
  - It began with the score of the losses that had called for it, so three more samples were enough.
  - TCP finds a loss a timeout later. The two samples after a load lost 6 of 11 and 3 of 11, and counted as quiet ones.
  - The probes left seven at a time, into a queue of one packet.
- **Second fix:** a sample is *crowded* ([path.go](../../internal/replication/peer/path.go)) if, in it or the last 0.6 s, this side sent over a quarter of the path's width, and its packets took 3 ms longer than the shortest round trip.
  Its losses then don't count, and a connection that has stalled meanwhile gets one more of TCP's tries. Only a trial can clear a network that has been bad.
  - Both halves had failed alone (see *Tried*). What is new is the width. It is the best of TCP's `delivery_rate`, which is measured over one round trip and not a sample: 30 to 80 KB/s on the line of 1 Mbit/s, and 1,300 to 2,200 on the wide one before a fault.
  - The probes leave one by one, and not at all in a crowd, where they took a twentieth of the line.
  - In a crowd that loses large packets, TCP's timeouts stop doubling. One run of a draft had ended with no heartbeat answered, probably for a few losses in a row. That change was not measured by itself.
  - A side that only receives stalls too, as its peer's acknowledgements are lost in the same queue. So stalls are also excused once the peer's large packets have come with gaps for 3 s. By then the peer would have ended the link, if it found the network bad.

  | 1 Mbit/s with a queue of 10 ms, for up to a minute | runs | taken for bad | link ended otherwise |
  | --- | --- | --- | --- |
  | 50b7ed17 | 10 | 0 | 0 |
  | the trial alone | 6 | 1 | 1, as `fallocate` on tmpfs took seconds |
  | six drafts | 65 | 0 | 1 |
  | with steady timeouts | 16 | 0 | 0 |
  | and the peer's overflow (now) | 3 | 0 | 0 |

  At 0.5 Mbit/s that queue holds under half a packet. There 50b7ed17 lost its link in 3 runs of 4, and the last draft in 2 of 4, as stuck. Now it held in 6 of 6.

  Most runs were stopped before all mail had crossed, so they don't reach the check that it is all kept. The three that ran on held every promise, and took 5.4 to 5.9 minutes. Most needed no trial.
  The cost is on a wide path that loses 20% under 20 messages a second, where the first samples can be crowded. The longest wait was 0.7 to 2.7 s in six runs, against 1.2 to 1.8 in four.
- **Wrong guesses in its drafts:**
  - *`delivery_rate` is in bytes.* It counts packets, as if all were full. The handshakes made a line of 125 KB/s look like 387.
  - *A crowd should only start the trial from a clean score.* A wide path under load is often crowded by rate alone, and took a second longer to be found bad.
  - *Four large packets are no crowd.* At 0.5 Mbit/s two are.
- **The long FETCHes** were [L71](L71-a-hurried-body-waited-as-backlog.md).
- **Tests:** `TestAFullLineWithAShortQueueIsNotTakenForABadOne` on real TCP, and [trial_test.go](../../internal/core/protocol/trial_test.go).
