# CN8: the old owner's token opened the mail of a name's new owner

**Fixed.** Rank 2.

- **Found by:** an independent test of logins and connectors.
- **Showed:** An account was removed, and its name given to another within its token's life.
- **Cause:** A token was judged by the name alone.
- **Fix:** An account whose name another has had takes no token that was issued before it got the name. One with no `iat` counts as a day old.
  A fleet's shared mailbox carries that time with each member's rules, as its pair may not have the member's record.
- **Cost:** That compares the provider's clock with ours. A refused client fetches a new token.
- **Test:** `TestATokenFromBeforeANamesNewOwnerOpensNothing`, `TestAnEarlierOwnersTokenOpensNoSharedMailboxOnAnotherPair`.
