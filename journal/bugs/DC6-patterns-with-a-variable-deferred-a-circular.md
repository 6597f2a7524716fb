# DC6: Ten patterns with a variable deferred a small message to 500 people

**Fixed.**

- **Found by:** an independent test of the fixes to Sieve. LM6's second fix had caused it.
- **Showed:** 451 at every try.
- **Cause:** each key was compiled, and charged for, again for each address.
- **Fix:** once for each test.
- **Cost:** none.
- **Test:** `TestAPatternWithAVariableIsCompiledOnceForAllAddresses`.
