# DW1: five of the operator's patterns deferred an honest message for good

**Fixed.**

- **Found by:** an independent test of the fix for DC1. 1.1.0 took the message.
- **Showed:** the operator's script had five rules like `body :text :regex "[0-9].{0,40}(bitcoin|wallet)"`. A message with a table of 6 MB got `451 4.2.1` at every try.
- **Cause:** a walk that had given up its memory paid for every live path at every character. And the limit was the same for a message of any length.
- **Fix:** such a walk first tries the pattern without its counts, and then moves 64 paths at a time. The limit grows with the message. See [what a sender can make a script cost](../what-a-sender-costs.md#keeping-honest-mail-under-the-limit).
- **Cost:** a hostile script can work for about 26 s on a message of 8 MiB, and not 5.
- **Test:** `TestAGapInAPatternCostsLittleOnATable`, `TestAScriptWithGapsGetsThroughManyTables`, `TestFollowingAgreesWithTheLibraryOnNestedRepeats`.
