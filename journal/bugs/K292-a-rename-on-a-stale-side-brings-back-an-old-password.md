# K292: a rename brings a stolen password back to the side that had the new one

**Open.** Rank 2. No fix has been tried.

- **You see:** An old password works again, until that side reaches LDAP.
- **When:** `account rename` ran on a side that had missed the change, and both have lost LDAP.
- **What to do:** Rename only while LDAP answers. Meanwhile, lock the account.
- **Found by:** a trial of the journal's suspected bugs on real processes.
- **Cause:** `carryOut` (internal/accounts/roster/follow.go) takes the peer's whole line of a database's account.
- **A lead:** change only the name.
- **Test:** its script in test/known, which is expected to fail.
