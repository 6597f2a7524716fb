# EC5: a leaver's token opened the next owner's mail under the domain's other form

**Fixed.** Rank 2. PR8's fix for tokens had brought it.

- **Found by:** an independent test of the fixes to accounts and fleets.
- **Showed:** `ann@bücher.test` was removed, and somebody else added in the `xn--` form.
- **Cause:** A removed name counted as nobody's, and names are dated under one spelling.
- **Fix:** A claim goes to the other form only if its own has never had an owner.
- **Test:** `TestALeaversTokenOpensNoOtherFormOfTheName`.
