# HL3: going on from a side that the healer had declared gone makes UIDs jump by millions

**Open.**

- **You see:** After a healing, status names folders with a wide gap in UIDs, and some webmail can't sync them. Nothing is lost.
- **When:** A side was away for the grace with changes of its own, and so was declared gone. It came back, and its peer was lost before the two had caught up.
- **What to do:** Run [`twinbox renumber`](../../docs/daily.md#close-a-wide-gap-in-uids).
- **Found by:** a storm of faults on real hosts. There the healer had also declared both sides gone in turn, which is mended. That storm, 23, still ends with the wide gap.
- **Cause:** the declaration fenced this side out at the registrar, which so can't vouch for it. Only the wide jump is then sure to pass what the peer has shown.
- **A lead:** the register has the peer's fence and raises, which bound how far that has gone.
- **Why that is not enough, by reading:** a fence does not say how its side then jumped. That is wide if it relied on no limits, or the reply was lost (`Limits.declare`). It may also have met a successor, and gone on from the ceiling, before any renewal reached the register. So the register must first store each jump, before anything past it is shown.
- **Test:** `TestHealingGoesOnFromASideThatWasDeclaredGone` in test/healing, with `-long`, which is expected to fail.
