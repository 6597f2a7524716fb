# HS1: any user could turn a fleet's status to WARNING, and its headline was false

**Fixed.** Rank 2. Found by a review of 43dbbf6a.

- **Showed:** after the script `include "missing";` and one delivery, status said "WARNING: 0 of 3 pairs linked and caught up". So it did for each row that a panel deleted. Runbooks wait for OK.
- **Cause:** every trouble of an account was a warning, and the headline counted the pairs that were OK.
- **Fix:** such things are [notes](../what-a-level-is-for.md), and the headline counts the pairs that are linked and caught up.
- **Test:** `TestAFleetsHeadlineCountsWhatItSaysAndNotesLeaveItsLevel`, and the tests of broken scripts in `test/sieve`.
