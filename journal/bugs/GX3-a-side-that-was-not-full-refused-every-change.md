# GX3: with volumes and a small data disk, a side that was not full refused every flag, move and APPEND

**Fixed.**

- **Found by:** an independent test of [LX7](LX7-copies-took-a-full-pairs-reserves.md)'s fix, on real processes. It was never released.
- **Showed:** with 109 MiB left of a data disk of 1,100 MB, and a roomy volume, STORE, APPEND and MOVE got `NO [UNAVAILABLE]` while deliveries got 250. Status said that it was not full, so nothing sent clients to the peer.
- **Cause:** two lines. [The ration](../rationing-the-reserve.md) keeps up to seven eighths of a small reserve, but with the mail elsewhere the store was full only at half of it.
- **Fix:** `space.full` goes by the ration's line. To lower that line instead would bring back the first of the ration's wrong guesses, and with it [LX6](LX6-an-outages-changes-took-the-reserve.md).
- **Cost:** with volumes and a data disk of under 2 GB, a side is full sooner than in 1.3.0: at 120 MiB free of 1,100, where it was 69. It then defers mail, and drops deleted mail early, as any full side does.
- **Test:** `TestAStoreIsFullWhereItRationsChanges`. The bug's script took for granted that the side takes mail there. It keeps its assertion, and accepts a 452 only from a side that says that it is full.
