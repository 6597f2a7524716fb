# R8: two silences with a moment between them cost a command nearly 4 s

**Open.** No cure keeps the other promises.

- **Found by:** the review of 101206c.
- **Showed:** a silence of 1.6 s, a contact too short for the command, and then a partition: a STORE took 3.7 s.
- **Cause:** one answer renews a whole lease.
- **Fix:** none. Take a command that needs the peer, and a contact at 1.6 s that is too short for it. At 3 s its side has heard nothing for 1.4 s. It can't tell a partition from a stall that ends at 3.1 s, so it must do the same in both. To answer, it must show its own view, and the peer must have stopped relying on it. Then a path that was never silent for a lease gives a split brain, stale folders and new UIDs, which promise 3 and `visible` forbid. To refuse breaks `available`. The review's trial, short leases after a late answer, did just that harm (`TestStallsThatAreShorterThanALeaseEndNoLink`). Shortening the lease only while a client waits might pass that test, whose contacts are long enough, but the argument holds against it too.
  A second reader checked this, and it holds, with two provisos. Its premise is that the sides are apart only after 2 s of silence ([the promises](../../docs/promises.md)): a side that may go alone after 1.4 s has simply got a shorter lease. And it is for commands that need the peer's records, as when the contact brought a notice but not the change. A delivery needs none, and waits one lease at most.
- **Cost:** none.
- **Test:** `TestTwoSilencesWithAMomentBetweenThemDelayNoClientForLong` and `TestTwoSilencesCostNoCommandMoreThanThreeSeconds`, expected to fail.
- **Left:** all of it. A shorter `lease` shortens the wait, and makes shorter stalls count as partitions.
