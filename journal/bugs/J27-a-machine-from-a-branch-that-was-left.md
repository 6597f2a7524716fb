# J27: a machine with a gap that the pair never had is not told that it was replaced

**Open.**

- **Found by:** an outside tester of the fixes.
- **Showed:** a's disk was lost while b1 was away, and the pair went on from a backup with b2. Then a was lost again while b2 was away, and a new a met the repaired b1.
  When b2 booted it was told nothing. It answered IMAP and took mail that never reached the pair, whose status was OK.
- **Cause:** the pair has no record of b2, or of the gap. A linked side answers only a machine that it knows to be replaced.
- **Tried:** a test of telling it all the same. A machine hands over all its mail only for a gap of the pair's that it is from before. Here there is none, so it would hand over
  only its log, and then say that it can be switched off, with mail that nobody else has. A cure needs the pair to take on a visitor's gap, and that was not built.
- **Meanwhile:** stop b1. Side a then links with b2, and b1 is told when it starts again. All the mail comes together, since the fix of [J26](J26-a-successor-was-dismissed.md).
- **Test:** `TestBugJ27...` (`protocol`), which is expected to fail.
