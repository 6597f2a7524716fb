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
Otherwise `Roster.awaitNews` asks about the name. Any news holds back a login, and only news of who owns the name holds back mail. No answer means "try later".
The peer answers from memory, so its disk is not on our mail path. A peer with 1.1.0 answers the part about keys, which is enough for locks, passwords, renames and removals.

`/readyz` says "catching up", and not "not ready": both sides are in that state together, and a balancer must keep one.

Two guesses were wrong, and existing tests showed both. A side with a new or lost disk never becomes alone, so the gate goes by the wait that would make it so.
And a peer that has joined a fleet has no rounds, which looked like one that is still starting, so it says which it is.

## A fleet
A start, a pause of over a second and each new watch put the copy in doubt. `Portion.AwaitNews` then reads the one record from etcd, and serves it if it is the same.
The doubt ends when the copy has the last write under its prefix and as many keys as etcd has. The directory's own revision won't do, as a watch of a quiet prefix may not reach it for minutes.

## What is left
- A side that is alone goes by what it knows. So does a fleet's server if etcd is silent for 1 s at its start, or for 2 s later: silence is the only sign of an outage.
- A hand edit of the peer's file is no news, as no round would copy it.
- A session that is open ends when the change arrives, and does not wait for it.
