# CN2: while the database was away, mail for an alias with a `+` went to another person

**Fixed.** Rank 2.

- **Found by:** an independent test of logins and connectors.
- **Showed:** `office+payroll@` led to an alias of Bob's. In an outage its mail was filed for `office@`.
- **Cause:** No copy had an indirect alias, so the address counted as a detail.
- **Fix:** [As for CN1](CN1-an-alias-that-was-turned-took-no-mail.md).
- **Test:** `TestAListingFollowsAliasesToTheirEnds`, `TestAnIndirectAliasIsKeptLikeAnyOther`.
