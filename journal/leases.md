# Leases: bounding a client's wait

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
its change and its read, and one grant slipped through. The limit now lasts for the whole call. We never reproduced the wait, so the fix is unproven.

A fourth: in the fleet's catch-up, 43 of 100 pairs ended their new link, we believe because a client waited behind *other* accounts' backlog on a full link or
disk. While bulk bodies are crossing, a client whose account hasn't joined now gets `NO [UNAVAILABLE]` after 2.8 s, and the link stays. One run at 1 Gbit/s and 80 ms,
where earlier runs had lost the link once or twice, kept it. The fleet run has not been repeated. The first version of this rule took a 15 ms burst on a
flapping link for a flood, and clients waited 3.5 s; the flood must now have lasted a second.
