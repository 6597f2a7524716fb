# R8: two silences with a moment between them cost a command nearly 4 s

**Fixed, but for [a limit](../../docs/limits.md#times-and-other-features).**

- **Found by:** the review of 101206c.
- **Showed:** a silence of 1.6 s, a contact too short for the command, and then a partition: a STORE took 3.7 s.
- **Cause:** one answer renews a whole lease.
- **Fix:** two silences share a limit of 2.75 s, unless the contact between them was long enough for a command ([the options](../two-silences.md)).
- **Why no cure is free:** take a command that needs the peer, and a contact at 1.6 s that is too short for it. At 3 s its side has heard nothing for 1.4 s. It can't tell a partition from a stall that ends at 3.1 s, so it must do the same in both. To answer, it must show its own view, and the peer must have stopped relying on it. Then a path that was never silent for a lease gives a split brain, stale folders and new UIDs, which promise 3 and `visible` forbid. To refuse breaks `available`. The review's trial, short leases after a late answer, did just that harm (`TestStallsThatAreShorterThanALeaseEndNoLink`). Shortening the lease only while a client waits might pass that test, whose contacts are long enough, but the argument holds against it too.
  A second reader checked this, and it holds, with two provisos. Its premise is that the sides are apart only after 2 s of silence ([the promises](../../docs/promises.md)): a side that may go alone after 1.4 s has simply got a shorter lease. And it is for commands that need the peer's records, as when the contact brought a notice but not the change. A delivery needs none, and waits one lease at most.
- **Cost:** two such stalls now end the link, though neither took a lease. A single one doesn't.
- **Test:** the tests marked `Bug R8` and `Bug P4`. `TestStallsThatAreShorterThanALeaseEndNoLink` still passes.
- **Left:** three silences or more in a row, and links with a round trip of over 100 ms or so.
