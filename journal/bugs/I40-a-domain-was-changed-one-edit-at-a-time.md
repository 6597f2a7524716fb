# I40: `account set`, `lock` and `unlock` took minutes for a domain

**Fixed.**

- **Found by:** [timing each feature at two sizes](../checks/sizes.md).
- **Showed:** on a lone pair, `account set '*@example.org' --quota 2GiB` had not finished 1,000 accounts after 40 s, and 20 s of CPU.
- **Cause:** each account was a command of its own: two readings of the account file, a rewrite of it and of its history, a TLS handshake or three, and a review of every account on both sides.
  Besides, the editor looked for a name line by line, and a side that follows its peer looks up each changed account several times.
- **Fix:** the domain is one edit, of all its accounts or of none, and the servers are told once. The editor has an index of names. In a fleet the accounts are still changed in turn, but on one connection to the directory.
- **Cost:** the audit log has one line with the pattern, where it had one for each account.
- **Test:** `TestADomainsAccountsAreChangedInOneEdit` (test/accounts), and `TestAnEditorFindsItsOwnChanges` (auth).
