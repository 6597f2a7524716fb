# HL3: going on from a side that the healer had declared gone makes UIDs jump by millions

**Open.**

- **You see:** After a healing, status names folders with a wide gap in UIDs, and some webmail can't sync them. Nothing is lost.
- **When:** A side was away for the grace with changes of its own, and so was declared gone. It came back, and its peer was lost before the two had caught up.
- **What to do:** Run [`twinbox renumber`](../../docs/daily.md#close-a-wide-gap-in-uids).
- **Found by:** a storm of faults on real hosts. There the healer had also declared both sides gone in turn, which is mended. That storm, 23, still ends with the wide gap.
- **Cause:** the declaration fenced this side out at the registrar, which so can't vouch for it. Only the wide jump is then sure to pass what the peer has shown.
- **A lead:** the register has the peer's fence and raises, which bound how far that has gone.
- **Why that is not enough, by reading:** a fence does not say how its side then jumped. That is wide if it relied on no limits, or the reply was lost (`Limits.declare`). It may also have met a successor, and gone on from the ceiling, before any renewal reached the register. So the register must first store each jump, before anything past it is shown.
- **Tried:** a small jump for a side that a fence has shut out. An earlier cure, which [was lost](../checks/a-submission-that-did-not-land.md), let UIDNEXT go back, so that story was written first.
  With this cure the pair goes on from 65,540, which is wrong in three cases of four:

  | the lost declarer | had shown a UIDNEXT of |
  | --- | ---: |
  | had only declared | 33,794 |
  | had not heard the reply to its fence | 16,778,242 |
  | had met a successor, and renewed nothing | 66,562 |
  | had declared that one gone too | 99,330 |

- **What stands in the way:** the register can't tell those apart. It could if a declarer stored its jump there first, which is one more errand. But a meeting with a successor would have to be stored too, and a pair must heal beside a silent registrar.
  It then jumps wide, and the register goes on saying "small". So either a healing waits for the registrar, or a UID may name two messages. A wide gap, which `renumber` closes, is the least harm of the three.
  Not tried: having the pair's record show that no successor was ever seated. That would cure only a fleet, but that is where the healer declares.
- **Guard:** `TestASideThatWasDeclaredGoneGoesOnAboveAllThatItsPeerHasShown` has those four, each with and without a declaration by the side that is left. It is in the core only. The simulator has no such story.
- **Test:** `TestHealingGoesOnFromASideThatWasDeclaredGone` in test/healing, with `-long`, which is expected to fail.
