# CN8: the old owner's token opened the mail of a name's new owner

**Partly fixed.** Rank 2. In a fleet, such a token still opens a shared mailbox of the new owner's that is on another pair.

- **Found by:** an independent test of logins and connectors.
- **Showed:** An account was removed, and its name given to another within its token's life.
- **Cause:** A token was judged by the name alone.
- **Fix:** An account whose name another has had takes no token that was issued before it got the name. One with no `iat` counts as a day old.
- **Cost:** That compares the provider's clock with ours. A refused client fetches a new token.
- **Test:** `TestATokenFromBeforeANamesNewOwnerOpensNothing`.
