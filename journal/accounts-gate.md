# One gate before a side acts on its accounts

## The problem
Mail has the rule that a side which was down, paused or new catches up before it answers. Accounts had three timers instead: 1 s for an address with a `+`, 2.5 s for a login,
and a lease for a recipient. When one ran out, the old line counted. A fleet had nothing. Six bugs came of that: AC4, AC5, AC9, AC14, AC15 and FL8.

## Options
| | |
| --- | --- |
| Longer timers | The history of 100,000 accounts takes 56 s at 10 Mbit/s. No timer is long enough, and none sees a pause. |
| Defer everything until the first round | Safe. But neither side knows which is behind, so the one that stayed up would defer all mail for those 56 s too. |
| Ask whether the peer's line is the same | Lines differ in both directions, so the side that stayed up would refuse each account that has changed. |
| **Ask whether the peer's history of that name adds to ours** | Chosen. It is one short call, and holds back only the side that is behind, and only for that name. |

Only the last was built.

## A lone pair
A side is informed while it holds a lease and has had a round on the present link, or while it is alone. Those are the lease's own states, so a pause needs no rule.
It stays informed between the end of a link and being alone, unless it was down or paused itself. Without that, each RCPT waited out the lease after the peer had crashed, to learn nothing.
Otherwise `Roster.awaitNews` asks about the name. Any news but a quota holds back a login, and only news of who owns the name holds back mail. No answer means "try later", after 2.5 s, or a little over a longer lease, on a side that stayed up.
The peer answers from memory, so its disk is not on our mail path. A peer with 1.1.0 answers the part about keys, which is enough for locks, passwords, renames and removals.

`/readyz` says "catching up", and not "not ready": both sides are in that state together, and a balancer must keep one.

Two guesses were wrong, and existing tests showed both. A side with a new or lost disk never becomes alone, so the gate goes by the wait that would make it so.
And a peer that has joined a fleet has no rounds, which looked like one that is still starting, so it says which it is.

## A fleet
A start, a pause of over a second and each new watch put the copy in doubt. `Portion.AwaitNews` then reads the one record from etcd, and serves it if it is the same.
The doubt ends when the copy has the last write under its prefix and as many keys as etcd has. The directory's own revision won't do, as a watch of a quiet prefix may not reach it for minutes.

## What it costs
One run each, with 100,000 accounts, both sides on three shared cores, and one client that delivers to side a every 10 ms. No delivery was refused.

| | 1.1.0 | with the gate |
| --- | --- | --- |
| b is killed: a's slowest ack | 1.88 s | 1.95 s |
| b restarts: a's slowest ack | 11 ms | 20 ms |
| b restarts: its first mail and login | 0.27 s, 0.28 s | 0.44 s, 0.45 s |
| b restarts behind a new quota for every account: a's slowest ack | 207 ms | 52 ms |
| the same: b's first mail and login | 2.36 s, 4.87 s | 0.44 s, 0.45 s |
| the same: a user who was locked meanwhile | gets in | doesn't |

In a mixed pair each side b did as its own release does. The plain restart's difference is within the noise: there 1.1.0 took 0.47 s, and the gate 0.35 s.

## What is left
- A side that is alone goes by what it knows. So does a fleet's server if etcd refuses its connection or is silent for 5 s. Some limit there must be, as a restart has to work while the directory hangs.
  The first was 1 s at a start, and an etcd that was 1.2 s away let a locked user in.
- A hand edit of the peer's file is no news, as no round would copy it.
- On a side that was only apart, a session ends when the change arrives, and does not wait for it ([RE2](bugs/RE2-open-sessions-outlast-a-lock-after-a-pause.md)).
