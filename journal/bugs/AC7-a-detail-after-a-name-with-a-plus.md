# AC7: mail for `smith+jones+Lists@` went to Smith

**Fixed.**

- **Found by:** an independent test of accounts and logins.
- **Showed:** It got 250 and ended in Smith's INBOX, though `smith+jones@` was an account. With no Smith it bounced.
- **Cause:** Only the whole address, and the part before its first `+`, were tried.
- **Fix:** `Accounts.Lookup`, which LMTP, the policy service and the router share, takes the longest name that is claimed. A removed name ends the search. `Addressee` cut the detail where it first occurred, and cuts it from the end.
- **Cost:** One question for each `+` in an address. Sieve's `:user` and `:detail` still split at the first.
- **Test:** `TestTheLongestNameInAnAddressCounts`, `TestARemovedNamesDetailIsNobodyElses`.
