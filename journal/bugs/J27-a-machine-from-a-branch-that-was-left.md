# J27: a machine with a gap that the pair never had is not told that it was replaced

**Fixed.**

- **Found by:** an independent check of the fixes.
- **Showed:** a's disk was lost while b1 was away, and the pair went on from a backup with b2. Then a was lost again while b2 was away, and a new a met the repaired b1.
  When b2 booted it was told nothing. It answered IMAP and took mail that never reached the pair, whose status was OK.
- **Cause:** the pair has no record of b2, or of the gap. A linked side answers only a machine that it knows to be replaced.
- **Tried:** a test of telling it all the same. A machine hands over all its mail only for a gap of the pair's that it is from before. Here there is none, so it would hand over
  only its log, and then say that it can be switched off, with mail that nobody else has.
- **Fix:** a linked pair tells it to stand by, and names it in status. After `twinbox admit` it lists all its mail, and the pair takes what it lacks. See [Spares](../spares.md).
- **Cost:** mail that users deleted long ago can come back with it.
- **Test:** `TestAMachineWithAGapThatThePairNeverHadIsTold` (`protocol`), and `TestTwoSparesThatHaveLinkedDismissNobody`.
