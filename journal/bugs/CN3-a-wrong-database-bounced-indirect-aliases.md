# CN3: a wrong database bounced the aliases of shared mailboxes, and aliases of aliases

**Fixed.** Rank 2.

- **Found by:** an independent test of logins and connectors.
- **Showed:** While the table of aliases was empty, direct ones got 451, and these 550.
- **Cause:** Nothing kept them, so nothing knew that they were lost.
- **Fix:** [As for CN1](CN1-an-alias-that-was-turned-took-no-mail.md).
- **Test:** `TestAListingFollowsAliasesToTheirEnds`, `TestAnIndirectAliasIsKeptLikeAnyOther`.
