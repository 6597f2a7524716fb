# CN10: a fleet sent the mail of a shared mailbox's alias to the wrong pair

**Fixed.** Rank 2.

- **Found by:** an independent test of logins and connectors.
- **Showed:** Postfix accepted it, and took it to a pair that answered 451 until it bounced.
- **Cause:** Such aliases were not in the directory, so the router knew neither their domains nor their `+`.
- **Fix:** [As for CN1](CN1-an-alias-that-was-turned-took-no-mail.md): `account follow` places them.
- **Test:** `TestAListingFollowsAliasesToTheirEnds`, and the finder's script for the fleet.
