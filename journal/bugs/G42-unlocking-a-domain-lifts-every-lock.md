# G42: unlocking a domain lifts locks that had other reasons

**Open**, but no longer silent.

- **Found by:** [the attack on domains](../checks/attack-domains.md).
- **Shows:** lock a stolen account, lock its domain, and unlock the domain. The stolen password works again.
- **Cause:** an account has one lock, and a pattern only repeats the command for each account.
- **Done:** locking a domain names the accounts that were locked already, and [the manual](../../docs/domains.md#work-on-a-whole-domain) says what unlocking does.
- **A fix** needs a second kind of lock in each account's rules, which both sides and the directory would have to merge.
- **Test:** the end of `TestCommandsTakeAWholeDomain`.
