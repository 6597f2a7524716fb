# PR8: a domain with an umlaut and its `xn--` form counted as two

**Partly fixed.** Commands on an account, and a token's claim, take only the form that the account has.

- **Found by:** an independent test with real programs and files.
- **Showed:** Its certificate was never shown, and mail in the other form bounced.
- **Cause:** Names were only put in lower case.
- **Fix:** Recipients, logins, the router, kept domains, `tls.names` and `quota.domains` try the other form too. One canonical form would change the keys of existing accounts.
- **Cost:** While no name can be called unknown, mail in the other form is deferred.
- **Test:** `TestBothFormsOfADomainTakeMail`, `TestBothFormsOfADomainLogIn`. The certificate has no test here.
