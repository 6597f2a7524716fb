# L41: A row that was deleted and made again opened the old owner's mail

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Showed:** With the shipped PostfixAdmin query, a new customer read the old one's mail, and status returned to OK.
- **Cause:** Without ids, any row with the name ended the hold.
- **Fix:** [Only the same password does](../rows-made-again.md), and the examples have ids.
- **Between two listings:** such a row looks like a new password. Unless `names_never_reused` is set, LDAP's settings need an id, `config check` refuses a query without one, and a server holds each row without an id whose password changes (`TestWithoutIDsANewPasswordMayBeANewOwners`).
  A query's columns are known only once it has run, and a server must start while the database is away. To refuse the whole listing would leave old passwords and disabled users working.
- **Test:** `TestARowThatIsMadeAgainWithoutAnIDWaitsForACommand` and `TestPostfixAdminsRowsHaveIDs` in test/accounts; `TestWhoseAccountARowIs`.
