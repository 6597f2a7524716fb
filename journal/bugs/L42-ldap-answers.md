# L42: LDAP's referrals, smtp: aliases, order of values and undefined filters were misread

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Showed:** 550 for accounts behind a referral, and for `proxyAddresses`. An empty account after two `mail` values changed places. A former employee logged in, as `bind_dn` couldn't search `employeeType`.
- **Cause:** An answer was read like a table's: whole, in order, and with filters that are true or false.
- **Fix:** [A referral defers unknown names, and an account keeps its name](../rows-made-again.md). `smtp:` is taken off. Only an entry that matches the negation of `disabled` logs in.
- **Cost:** A third search in each listing, if anybody is disabled.
- **Test:** test/accounts/ldap_test.go, against slapd.
