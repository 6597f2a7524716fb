# A stale look, as the link came up

**The problem.** An outside check of a7ff74b saw one stale look, and its records were lost before it was traced. So we can't be sure that this is the same fault.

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
