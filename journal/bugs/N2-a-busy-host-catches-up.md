# N2: clients wait while all of a busy host's servers catch up

**Open.**

- **Showed:** with 20 servers on four cores, clients waited up to 12 s after a repair ([600 pairs](../checks/600-pairs.md)). That run was not repeated.
- **Cause:** not proved. A server leaves half of the processors that it sees to clients, but knows nothing of its neighbours, so a client's work queues with twenty catch-ups.
- **Fix:** none was tried. It would take a limit that a host's servers share. That makes each catch-up longer, and a client whose own account has yet to join must wait for that in any case.
- **Cost:** none.
- **Test:** `TestBugN2...` (`node`), expected to fail. Twenty pairs share two hosts, each of which serves four reads or syncs at a time, for 100 ms each. A listing takes 0.5 s when one pair catches up, and 6 to 9 s when all do. Every listing is right, and no link ends.
- **Left:** all of it. The test is a model: the fake clock has no processors, the 100 ms were chosen to show the wait, and it has no other load. It shows that the wait grows with the number of catch-ups, and not that the real one had this cause.
  At 150 ms the waits reached 19 s, links ended, and some listings lacked the other side's mail. Probably the queue then passes for a hung disk; that was not traced.
