# PV3: the import rewrote a Sieve script so that Pigeonhole refused all of it after going back

**Fixed.** Rank 3. No release had it.

- **Found by:** an independent test of the fix for [K190](K190-an-imported-rule-began-to-discard.md).
- **Cause:** a dead escape became `(?:.^)`, which the C library lacks, in any expression with a group. The test never gave Pigeonhole what had been written.
- **Fix:** that form is only for a script that uses its groups' numbers. Such a script must still be mended by hand before it goes back, and keeps its mail in INBOX until then.
- **Test:** `TestARewrittenScriptMatchesWhatItDidInPigeonhole`, `TestARewrittenPatternKeepsTheNumbersOfItsGroups`.
