# V11: a drill that had replaced its own clone deleted production's mail

**Fixed.** It came with the fix of [E22](E22-a-snapshot-refused-its-rebuilt-peer.md), and was never released.

- **Found by:** [the promise check](../checks/after-the-known-bugs.md#two-late-rules), in 29 kinds of history among 150,000 random ones.
- **Showed:** a drill with production's key filled an empty spare a from a copy of b, and then replaced that copy's disk or machine. Production had been idle since the copy.
  When the spare reached the real b, with the real a away, b took itself for rolled back and was rebuilt from the spare, without the mail that the drill had deleted. If the copy had b's witness, b retired.
- **Cause:** only idle syncs told the spare from the real a. Since E22 they counted only against a disk whose *last* peer was a copy of this side, and the spare's last peer was new.
- **Fix:** the ends that each rebuild records count too. Those are never dropped, and they say where the copy left b's run.
- **Cost:** by reading, E22's refusal can return if the side that is rolled back had also lost a disk since its snapshot, and made no change between the two. The fix of [E23](E23-a-snapshot-refuses-its-peer.md) has since replaced both this rule and E22's: idle syncs always count.
- **Test:** `TestASpareOfAnIdlePairIsRefusedThoughItsOwnPeerWasReplaced`, `TestADrillThatReplacesItsCloneOfAnIdlePairDeletesNothing`.
