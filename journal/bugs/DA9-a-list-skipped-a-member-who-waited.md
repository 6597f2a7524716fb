# DA9: a list got 250, and skipped a member who waited for `account accept`

**Fixed.** Rank 2.

- **Found by:** an independent test of the fixes to accounts.
- **Showed:** Only the other member had the mail.
- **Cause:** The fix for CN11 counted refused rows only if they had a hold.
- **Fix:** Every refused row counts.
- **Test:** `TestAListingFollowsAliasesToTheirEnds`.
