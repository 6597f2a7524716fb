# J26: a machine that came back dismissed its peer's successor

**Fixed.**

- **Found by:** an independent check of the fixes.
- **Showed:** a b that knew of a gap was away when a's machine was lost. A new a was restored from before the gap, and was resumed, or met a repaired b from before it.
  The first b came back, and told a that it was replaced. Side a stopped serving, and the two b's each served alone.
- **Cause:** any machine from before a gap, but the last one met, was taken for a predecessor, though it may be newer than the gap.
- **Fix:** a sound machine obeys an unlinked one only if that is its peer, and nobody obeys a machine that it knows as replaced. Side a goes on serving, and names the other in status. See [Spares](../spares.md).
- **Tried:** in 1.0.0 each disk kept the date of its last meeting or `resume`, and the later was spared. That missed a gap between two new machines, and a wrong clock. The date is gone.
- **Cost:** the two histories come together only on `twinbox admit`.
- **Test:** the tests marked `Bug J26` and `TestNobodyObeysAMachineThatItKnowsAsReplaced` (`protocol`).
