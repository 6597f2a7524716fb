# G51: a line with a mistake missed a lock for good

**Fixed.** It was never released.

- **Found by:** [the attack on login rules](../checks/attack-logins.md), on real processes.
- **Showed:** side b's line had `deny=pop3,seive` when a lock, a switch and a revocation were made on a. Each command succeeded. Once the slip was mended, b obeyed none of them.
- **Cause:** b left a line that it couldn't read as it was, but noted the commands as heard. A line takes only the parts in which the two histories differ.
- **Fix:** such a line takes the change. What can't be read stays in it, and still lets nobody in.
- **Not taken:** leaving the commands unheard until the line is mended. The revoked password would work from then until the next comparison, which a partition puts off.
- **Tests:** `TestRulesReachALineThatHasAMistake` and `TestALineWithAMistakeTakesRules`.
