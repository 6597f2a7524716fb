# FL0: a move whose new pair was rolled back said that the pair had lost both disks

**Fixed.**

- **Found by:** a run of `.ci/run` from a fresh clone of 1.1.0.
- **Showed:** `TestAMoveDropsNoCopyOfAnAccountWhoseNewPairWasRolledBack` timed out. The old pair kept its copy, but advised `restore account` and `--discard`, which drops the rights and the legal hold.
  The test had passed only because its pairs first linked in the same three seconds, and so gave INBOX one UIDVALIDITY.
- **Cause:** `Stay.Salvaged` stood for two things: "has lost both disks" and "no move has ever come here".
- **Fix:** `Stay.NoGap` tells them apart, and chooses the advice. What is refused is as before. `Salvaged` keeps its meaning in a move's calls, as a pair that runs 1.1.0 goes by it.
  The pairs of a test fleet now differ in age. The directory of a test fleet holds its port while it is stopped, and retries a start that finds the port taken.
- **Cost:** a field in a move's calls. Up to 3 s for each further pair of a test.
- **Test:** that one, and `TestAPairThatWasRolledBackIsToldFromOneThatLostBothDisks`.
