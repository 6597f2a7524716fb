# E23: a machine that was rolled back can take its real peer for a spare

**Open.**

- **Found by:** the simulator, in five of 100,000 fresh seeds from 700000001, at 57f0e6a4. Not reproduced on real processes.
- **Showed:** a whole machine goes back to a snapshot, witness and all, from before a disk of the pair was replaced. It then refuses its peer.
  - 700007851, 700008857 and 700026278: that peer had been resumed in mid-rebuild. Once it is admitted, the snapshot never learns that it is old, so nothing keeps it from using a UID again.
  - 700046247 and 700091698: the peer had not been resumed. The snapshot's side had lost its disk once before. These two are not traced.
- **Cause** of the first three, by reading: `wentOnFrom` believes only a sound peer, and `Yield` then forgets what that knew of the host. It came with [the rule for spares](../spares.md).
- **Not tried:** letting the host's present machine count though it is not sound, which would also let in a resumed clone with its deletions; or having an admitted machine keep what it knew, so that the two meet with no sound disk.
- **Test:** `TestASnapshotLinksWithItsRealPeer`, expected to fail.

One more of those seeds, 700044608, ends with one tombstone that is not pruned. It is not traced, and no client can see it.
