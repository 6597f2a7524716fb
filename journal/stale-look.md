# Two stale looks

**The problem.** An outside check of a7ff74b saw one stale look, and its records were lost before it was traced. The search found two faults, and we can't be sure that either was that one.

A side no longer [gives up on a join](bugs/R1-own-view-on-a-link.md) at all, so what follows about its second is history.

## As the link came up
Reading the rules for a side that is alone gave a suspect. Between their hellos and the link, the sides greet each other for as long as one sync takes.
A side that had just restarted took the peer's first heartbeat as the end of any lease that it had given, and acknowledged the deliveries that were waiting. The peer was still alone with no link,
and so showed its own folders, without that mail. The simulator allows that, as the design promises nothing of a side that is alone. The `restart` scenario does not, and nor would an operator: nothing was cut.

The window is a millisecond or two. With ten times the scenario's traffic on a fifth of its accounts, 16 runs of 20 had a stale look.

| option | |
| --- | --- |
| A side that is alone stops showing folders once it is greeting. | No. A returning peer with a slow disk greets for a second or more, and the healthy side's clients would all wait for that. |
| Notices during the greeting. | No. The side that is alone could hold that account for only a second, and would then show it stale after all. |
| **A side that is not alone binds itself as if it had given a lease.** | Taken. Its deliveries then wait for the link and the peer's receipt, for a lease at most. Its IMAP clients were waiting for the link already. None of 20 runs had a stale look. |

We first also kept the last link's lease until it ran out. An older test showed why that is cut short: a young link's deliveries would wait for longer than the link itself may last in silence.

## Beside our own slow disk
    twinlab scenario slow-disk --iops 20 --when partition --outage 60s --duration 15s

With an outage four times the usual, the slow side showed its own view in 4 runs of 13, and the healthy side's p99 was a whole second in 9.
We had believed that a commit with no sync never waits for the disk. But when Pebble starts a new log, it syncs the old one under the lock that all commits need. On this disk that took 2 to 4 s, and each step held its account meanwhile.

- **The slow side** gave a join its second, and gave up with the peer's answer lying in its own queue. It now gives up only once it has taken what had come by then. (All that has come would never end, behind a long backlog.)
- **The healthy side** waited its second for a bid, which was sent after the commit of the step that made it. Messages that rest on no new write now leave before that.

Side by side, five runs of five missed before, and none of ten afterwards (p99 277 to 328 ms).
