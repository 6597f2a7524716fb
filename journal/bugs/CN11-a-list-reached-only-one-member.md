# CN11: a list in the table of aliases got 250, and reached only one member

**Fixed.** Rank 2.

- **Found by:** an independent test of logins and connectors.
- **Showed:** The other member was an alias, a shared mailbox, or an account whose row was missing.
- **Cause:** Only the accepted rows that an alias hung on were counted.
- **Fix:** Every account at an alias's end counts, on hold or not. With several, its mail is deferred.
- **Test:** `TestAListingFollowsAliasesToTheirEnds`.
