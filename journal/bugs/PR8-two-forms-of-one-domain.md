# PR8: a domain with an umlaut and its `xn--` form counted as two

**Partly fixed.** Commands other than `account lock`, `unlock`, `passwd`, `app-password` and `set` without a legal hold say "no such account" for the other form.

- **Found by:** an independent test with real programs and files.
- **Showed:** Its certificate was never shown, and mail in the other form bounced.
- **Cause:** Names were only put in lower case.
- **Fix:** Recipients, logins, the router, kept domains, `tls.names` and `quota.domains` try the other form too. One canonical form would change the keys of existing accounts.
  A token's claim does so only if its own form has never been anybody's, and the two convert into each other.
- **Weighed:** The same for every command. Where both forms are accounts, a repeated `remove`, `rename` or `erase` would then hit the other.
- **Cost:** While no name can be called unknown, mail in the other form is deferred.
- **Test:** `TestBothFormsOfADomainTakeMail`, `TestBothFormsOfADomainLogIn`, `TestATokenMayHaveEitherFormOfADomain`, `TestEitherFormOfADomainShutsAnAccountOut`. The certificate has no test here.
