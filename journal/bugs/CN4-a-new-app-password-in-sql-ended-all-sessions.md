# CN4: a change of app passwords or switches in the database ended all sessions on one side

**Fixed.** Rank 2.

- **Found by:** an independent test of logins and connectors.
- **Showed:** The side that listed second said BYE to sessions that had the account's own password.
- **Cause:** The fix for AC14 called an account disabled as soon as the peer's later line differed in anything that a login needs.
- **Fix:** Open sessions are judged by the peer's line. New logins still wait for this side's listing.
- **Test:** `TestThePeersLaterListingEndsOnlyTheSessionsThatItsLineEnds`.
