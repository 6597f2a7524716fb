# HV3: a pair that is full on both sides can't be drained

**Fixed.**

- **Found by:** a check of these fixes by somebody who didn't write them, on real processes.
- **Showed:** it deferred all mail beside four empty hosts, and the page said to drain.
- **Cause:** each side objected to the other's retirement, as its own disk was full.
- **Fix:** a side that is full too may retire beside such a peer, if that has room for its records.
- **Test:** `TestOnlyASideThatIsFullTooRetiresBesideAFullPeer`, and `TestAPairThatIsFullOnBothSidesIsDrained`.
