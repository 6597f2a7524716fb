# One window for all backlog

**The problem.** Only bodies were paced. A large account's facts and verdicts, and the lists of bodies on offer, went to TCP as they were made, and TCP fills whatever queue the path has.
Even the bodies' window was never under 128 KiB, which is half a second at 2 Mbit/s. Small accounts' rounds and the heartbeats waited in that queue, or were dropped from it until
their connection had backed off for seconds. The lab's own wire hid all this, as it gives each connection a queue of its own.

**How we measured.** Each server ran in a network namespace, joined by two `tun` devices and a drop-tail queue of 256 KiB, with a round trip of 1.5 ms. `twinlab scenario backlog`
drove them from outside. Each cell is one run on a busy machine: open p99 in ms, with a limit of 1,000 at 10 Mbit/s.

| Mbit/s | TCP | before (6db2989) | the kernel's pacing | one window (kept) |
| --- | --- | --- | --- | --- |
| 10, outage | BBR | 878 | 944 | 140 |
| | Cubic | 1,541 | 1,300 | 197 |
| | BBR, packets of 60 KB | 2,730 | 5,017; 2 links ended | 162 |
| 10, partition | BBR | 1,082 | 723 | 233 |
| | Cubic | 4,312 | 2,241 | 239 |
| 2, outage | BBR | 5,930 | 1,429 | 755 |
| | Cubic | 6,450; 2 links ended | 4,156 | 970 |
| | BBR, packets of 60 KB | 6,802; 6 links ended | 8,325; 8 links ended | 1,081 |

The pair was safe as soon as before, or sooner, except after a partition with BBR (21.9 s against 19.6).

## The kernel's pacing
That trial kept our order of classes, but counted a piece as gone once its socket had taken it, with `TCP_NOTSENT_LOWAT` at 16 KiB. It needs no pings and no reports.
But it only shortens the queue in the *socket*. Cubic, which is most distributions' default, still fills the one in the network. BBR keeps a few packets in flight for each connection
whatever the rate, and a server that isn't root often may not choose it. Behind a TCP forwarder neither sees the narrow link at all. So we kept a window of our own.

## The window
It moved from `bodysync` to the link, where it sees every stream. What is sent at once (heartbeats, new work) counts as in flight, and so takes room from the backlog: that replaced
a rule for late pushes. The rest goes in pieces of a few milliseconds, by class, and each class gets a sixteenth of what those above it send. Two bounds replaced the old gauge and burst:

- Pings have a connection of their own, and show the queue that all connections share.
- Three round trips of the measured rate bound a queue that is one connection's own.

Facts now cross before bodies, as the design says. One test had relied on the bodies' winning that race.

## New mail
A new body was pushed at once, up to 32 MiB of them. One message of 1.5 MB at 2 Mbit/s (`twinlab scenario size --mbit 2 --mib 2`, with Cubic) broke `prompt` in four runs of four, and
ended the link in one. Now pushes may have 128 KiB in flight, or what the path has been seen to carry in a quarter of a second. The peer pulls the rest, through the window. Four runs held.

## More new mail than the link can take
`twinlab chaos --faults narrow-link --timing --flood 400` delivers about five times what a link of 256 KiB/s carries. Pushes then took all of it. What clients read got one piece a second, and facts nothing.
Each figure is the number of waits over 3 s in one run, on a busy machine, with seeds 3 (35 s) and 7 (60 s).

| change | waits |
| --- | --- |
| None. | 64 and 70; seed 7 not run |
| No push while earlier ones are 250 ms late. | 21; not run |
| Awaited bodies get four pieces whatever else is in flight, and a listing's headers are compressed. The first was undone: the new mail that is pulled counts as awaited, and crowded out the rounds. | 42; 80 |
| An account's new mail is pulled as backlog once its last pull was late. | 27; 56 |
| Pushes stay off until nobody waits for the window, or for 8 s. **Kept.** | 7 (with fewer faults drawn); 33 |

That was better, and not cured; [more followed](narrow-waits.md). With `--faults all --duration 3m` on idle machines, seed 301 went from 50 such waits to 16 and 14, and seed 303 from 18 to none, twice.
That first run of 303 also had one other violation, whose record we lost. The flood's own rounds and notices take 80 to 190 KiB/s of such a link. After an outage of four seconds a flooded account had some 400 KB of facts and verdicts to send through the rest.
