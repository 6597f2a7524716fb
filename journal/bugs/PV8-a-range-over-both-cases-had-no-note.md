# PV8: an imported rule with `[A-z]` began to discard, with no note

**Fixed.** Rank 3.

- **Found by:** an independent test of the fix for [K190](K190-an-imported-rule-began-to-discard.md), in 4 of 51 expressions.
- **Cause:** to ignore case, the C library puts a range's ends in capitals. So `[A-z]` lacks `_` there.
- **Fix:** the import names such a script, as it does the others that it can't rewrite.
- **Test:** `TestAPatternThatMayStillDifferIsNamed`.
