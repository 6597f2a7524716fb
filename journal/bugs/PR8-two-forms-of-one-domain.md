# PR8: a domain with an umlaut and its `xn--` form counted as two

**Fixed.**

- **Found by:** an independent test with real programs and files.
- **Showed:** Its certificate was never shown, and mail in the other form bounced.
- **Cause:** Names were only put in lower case.
- **Fix:** Recipients, logins, the router, kept domains, `tls.names` and `quota.domains` try the other form too. One canonical form would change the keys of existing accounts.
  A token's claim does so only if its own form has never been anybody's, and the two convert into each other.
  Commands take the other form of an account, member or pattern if the one that was typed has never been anybody's (`cmd/twinbox/spelling.go`). So a repeated `remove`, `rename` or `erase` can't hit a second account.
  Names in a file, as for `import imap`, are taken as they are written.
- **Cost:** While no name can be called unknown, mail in the other form is deferred.
- **Test:** `TestBothFormsOfADomainTakeMail`, `TestBothFormsOfADomainLogIn`, `TestATokenMayHaveEitherFormOfADomain`, `TestEitherFormOfADomainShutsAnAccountOut`, `TestCommandsFindAnAccountByEitherFormOfItsDomain`. The certificate has no test here.
