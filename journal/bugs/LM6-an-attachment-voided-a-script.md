# LM6: one ordinary `body :regex` rule failed on a message of 6 MB

**Fixed.**

- **Found by:** an independent test of deliveries.
- **Showed:** the operator's script was over its limit, so the user's redirect was never sent.
- **Cause:** each match was charged for its worst case, the pattern's size for every byte.
- **Fix:** where that is much, the match takes our own walk through the program, which word edges had already, and is charged for each step. That is about one for a byte. It is also paced as it goes.
- **Cost:** a long value loses the library's search for a literal prefix.
- **Test:** `TestAPatternIsChargedForTheStepsThatItTakes`, `FuzzFollowingAgreesWithTheLibrary`.
- **Second fix:** a body that was made to keep many paths alive still cost several steps for a byte, as did any body under a list of alternatives. The walk now remembers its moves, and no effort on the message
  fails the script: see [what a sender can make a script cost](../what-a-sender-costs.md). The tests are `TestAnOrdinaryPatternCostsTheSameOnAnyText` and `TestAMessageThatCannotBeTestedIsNotTheScriptsFault`.
