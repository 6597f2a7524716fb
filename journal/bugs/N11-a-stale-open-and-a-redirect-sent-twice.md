# N11: one stale open in a full catch-up, and one redirect that was sent twice

**Fixed**, as far as can be shown. Neither event's record was kept, so both causes are inferred from new runs.

- **Found by:** the review of 101206c.
- **Showed:** one open of 7,094 lacked some of its backlog in a catch-up of 400,000 mailboxes. One redirect of 4,642 filtered deliveries reached the relay twice, in a fleet with kills.
- **Cause:** of the open, probably [R1](R1-own-view-on-a-link.md). In `twinlab bench catchup` with 10,000 and 20,000 mailboxes, 101206c had 1 stale open of 14,039, and the fixed tree none of 30,643.
  One against none proves little. `test/check` says more: it found 59 breaches of D14 in three runs of 101206c, and none in any run since. The full size was not run again.
- **The redirect** was probably no bug. In [seven runs of a fleet](../checks/after-the-first-fixes.md), with 850 moves and 193 faults, 28 of 16,570 were sent twice, and none was lost.
  25 were taken by both sides during a cut or a silence, and one within 75 ms of a cut's end. Two were sent 0.17 s before their server was killed, on a badly overloaded machine, and again at its start.
  D26 allows both cases. That the relay's answer was not yet on disk for those two is inferred: the logs were not kept. None was sent twice without a fault.
- **Fix:** R1's. None for the redirect: SMTP can't tell a sender that has crashed whether its message was taken.
- **Cost:** none.
- **Test:** the tests marked `Bug R1`. `twinlab chaos` holds each repeated redirect to D26's cases.
- **Left:** a side that is alone still serves while the sides greet each other, and the benchmark counts such an open as stale, as it begins once the handshakes' bytes have crossed.
  That showed in 2 of 3 [later runs](../cost-of-the-fixes.md) of the fixed tree, once each, and as often on 101206c. In six small runs with the time noted, the only stale open was the very first, begun within 1 ms of those bytes.
  So the open of 7,094 may well have been such a one, which limit 2 allows, and not R1.
