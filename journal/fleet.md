# The fleet

**Problem.** 600 pairs must know their accounts, and MTAs must find them, without one service whose outage stops or bounces mail.

## Decisions
- **A copy can say "yes", never "no".** The obvious design answers 550 for a name that a recent copy lacks. But a server's share can't tell
  another pair's account from none, and any copy misses the newest account. So a miss is one linearizable read, and 451 if that fails.
  The price: while the directory is away, mail for unknown users waits instead of bouncing.
- **Two keys for an account**, written together: its place, for routers, and its record under its pair's prefix. A server watches 5,000 keys
  and a router never reads a hash. A shared mailbox repeats its members' hashes, as they may live on other pairs.
- **The copy is one file, replaced whole**, beside the witness. A log of changes would write less, but a damaged tail looks like an older
  copy. For 5,000 accounts the file is under a megabyte.
- **A bare watch stream.** The etcd client's own watch reconnects unseen, so a wiped or restored etcd would have been followed.
- **The directory's witness only ever finds a disk old.** A mark of a clean stop can't vouch for a disk, since the next start may not reach the directory.
- **etcd stays in the one program.** Built without the embedded member it is 45.8 MB, not 56.6, and an idle server's RSS is 43 MiB, not 51. But those
  pages are the program's, which all servers on a host share, so a second program to ship would save 8 MiB for each host.

Guessed wrong: *Postfix asks the transport table only about our recipients.* It resolves senders and outgoing mail too, so "try later" for every miss
would stop all mail while the directory is away. The router answers "not found" for domains in which it has no account. And *one rate limit will do for
the log*: an outage's line hid the refusal that followed it, which showed as a test that failed 5 times in 12.

## One machine
`twinlab bench fleet`, 5,000 accounts a pair, every delivery checked. The 32 cores were shared, with a load average of 60 to 130.

| pairs | a second, each | mean size | ack p50 / p99 | lag p99 | idle CPU, RSS | busy CPU |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 41.7 | 32 KiB | 5 / 16 ms | 8 ms | 0.95%, 52 MiB | 9.3% |
| 10 | 41.7 | 32 KiB | 4 / 15 ms | 6 ms | 1.04%, 51 MiB | 8.4% |
| 80 | 41.7 | 8 KiB | 24 / 558 ms | 173 ms | 0.92%, 52 MiB | 5.7% |
| 100, on an 8-core machine of its own | 10 | 8 KiB | 3 / 12 ms | 2 ms | 0.86%, 44 MiB | 2.0% |

**Miss:** 100 pairs at the full 41.7 a second failed twice on those 8 cores. Acks took seconds from the start (200 servers at 6% want 12 cores), and then
the 24 GB disk filled, so the runs never reached their check. Pebble sets 36 MB aside for each log, and a server soon has three. We left that: it is also room to write in when a disk fills.

Idle CPU is nearly all wake-ups. Sending every second keepalive took it from 1.12% to 0.90-1.07% in runs side by side, which is little more than the noise.
On a crowded host it is still around 1%, and one short run showed 1.2%. Pebble's own timer wakes ten times a second, and only its tests can turn that off.

Importing 3 million lines with Argon2 hashes into one etcd was stopped after 8 s and resumed, which took 59 s. A router loaded them in 24 s (2.3 s from its cache) and took 860 MB.

## What a router costs
With 600 pairs and 3 million accounts, a router was seen to take 51 s to load, and 41% of a core while idle. We repeated that on one machine, with one etcd member and a stand-in that answered for the 1,200 sides over TLS.

- **Loading was etcd's work:** 31 s of its CPU, against 8 to 10 of the router's. For each page of 50,000 keys, etcd counts all that are left. The rest of a long scan is now streamed, which etcd can do since 3.7. An older one is still read by pages.
- **Idle, it made 1,200 HTTPS requests a second.** The profile had no one hot spot: a quarter was the scheduler, a fifth the collector, which goes through 3 million strings each time, and the rest `net/http`.
  Each side now sends a line a second on one long response. It does so on the second, so that a router wakes for many at once. A side is down when a fresh request fails, and not when an old one breaks off.

| three runs each, in turn, at a load average of 55 to 117 | before (a5c470c) | after (the router of 66dfcda) |
| --- | --- | --- |
| loading, s | 33.3; 34.0; 33.5 | 7.0; 7.1; 6.6 |
| etcd's CPU for that, s | 30.8; 31.1; 32.6 | 10.3; 7.7; 7.8 |
| idle, % of a core | 37.3; 39.3; 38.5 | 5.7; 3.5; 3.8 |

8838bd6 loaded in 27.6, 33.5 and 35.1 s. Its idle cost could not be compared, as it took the stand-in's sides for down.

## 600 pairs
*This is the first design. [The second has its own runs](checks/600-pairs.md).*


At 57f1c0f, on virtual machines: 60 hosts of 4 cores with 20 servers each, the sides of a pair on different hosts; three etcd members with TLS; 12 load machines. Their network runs
through tunnels that use the hosts' cores, an fsync is cheap there, and hosts differ in speed by up to a factor of two. The load went straight to the servers, not through Postfix, nginx or a router,
and passwords were plain. Each run had 3 million accounts, 25,000 deliveries and 1,200 IMAP sessions a second. Every message was then read back on both sides, and none was wrong.

| run | messages | mean size | ack p50 / p99 / max | lag p99 / max | session p99 | a server's CPU, RSS |
| --- | --- | --- | --- | --- | --- | --- |
| 180 s, Zipf within each pair | 4,503,223 | 32 KiB | 4.9 / 10.8 / 1,207 ms | 2.9 / 558 ms | 19 ms | 6.1%, 97 MiB |
| 180 s, one Zipf over the fleet (1,600 a second to one mailbox) | 4,503,305 | 8 KiB | 4.3 / 8.9 / 1,443 ms | 2.4 / 1,360 ms | 21 ms | 5.3%, 72 MiB (most: 244) |
| 200 s with faults | 5,003,714 | 16 KiB | 7.7 / 52 / 6,628 ms | the outage's length | 88 ms | 6.7%, 100 MiB, around the repair |

The disks allowed the customer's 32 KiB: 7.7 GB a host. The faults' run used a smaller volume, the one whose power could be cut.

Idle, a server took 0.72% of a core (1.1% on the worst host) and 46 MiB. **Miss:** just after the first run and its check, idle again, it took 0.8% but still 112 MiB.

**etcd** took the import in 77 s while 1,200 servers watched (768 MB of database). Under the load each member had about 400 watchers, 3.7 writes and 3.7 reads a second,
4 to 5% of a core and 2.1 to 2.7 GB. After all three were killed and started again, every server was back within 15 s.

**Faults.** At 24 s all etcd members were killed, for the rest of the run and the check. At 34 s four hosts were cut off from the other servers, but not from clients: one side of 80 pairs, with both
sides working. At 54 s a fifth host lost power. At about 154 s that one was started and the network healed. The last of the 100 pairs had caught up **20 s** later. At 57 s after the repair every host
was cut off from every other, and each side was checked alone: nothing lost or doubled, and the same UIDs and flags. No session was refused by both sides.
Ack p99, over ten seconds, was 0.95 s at the cut, 15 to 22 ms during the outage, and 2.0 s after the repair.

**Miss:** while 20 servers on a host caught up at once, 43 pairs dropped their new link, 57 times in all, because a client had waited too long for the peer. Each drop is another break, in which a folder can be renumbered again.
We have not found the cause, and did not repeat the run on later code.

**Scaling**, flat out for 30 s with 4 KiB mail, 0.4 cores a pair, and the load made on the same hosts:

| fleet | deliveries a second for each pair |
| --- | --- |
| 600 pairs on 60 hosts (130,489 in all) | 217; from 149 to 301 by host |
| 10 pairs on two 2-core hosts | 162; and 277 over 15 s on two other hosts, with a build a few minutes older |
| six separate fleets of 20 pairs, on 12 of those 60 hosts | 259, where the same hosts made 220 in the fleet of 600 |

The target was within 15% of 10 pairs. The two runs of 10 differ by more than that, so they settle nothing. On the same hosts the large fleet is 15% slower: on the line, from one run each.
Pairs share nothing, so we suspect that 60 busy virtual machines got in each other's way, but did not show it.

## What would limit 6,000 pairs
Not the mail path: no delivery or login of a known account touches anything that pairs share, but for a `+detail`. The rest is ten times our figures, and was not run.

1. **etcd's size, first.** Thirty million accounts would make a database of 8 to 11 GB, above the 8 GB that etcd advises, and take about
   25 GB of memory on each member. A member would need two minutes to start, and an import ten or more. So stop at about 3,000 pairs for a directory,
   and give each further one its own domains and routers.
2. **The routers.** Each holds every placement: about 8 GB, and over a minute to load without `--cache`. Each hears from every side each second, which would take half a core.
3. **A cold start of everything.** Servers without copies all read their portions at once. That cost each etcd member 14 CPU-seconds and
   1.3 GB more memory for 1,200 servers. A restart with the copy reads only changes.
4. **Mail for unknown names, or with a `+detail`.** Each is a read of etcd. A server or router has at most 256 under way, and treats the rest as if etcd were away.

The directory's steady load is no limit: 3.7 writes a second and 5% of a core for 1,200 servers.
