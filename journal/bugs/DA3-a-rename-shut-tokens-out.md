# DA3: a rename shut tokens with no `iat` out for a day

**Fixed.** Rank 3. The fix for CN8 had brought it.

- **Found by:** an independent test of the fixes to accounts.
- **Showed:** Fresh tokens were refused after a rename to an unused name.
- **Cause:** Every rename counted as a change of owner.
- **Fix:** Only a name that another has had counts, and `nbf` stands in for `iat`.
- **Test:** `TestANameIsDatedOnlyIfAnotherHasHadIt`.
