# KN9: an app password outlasted a lock in LDAP

**Fixed.**

- **Found by:** an independent test of the known limits.
- **Showed:** With `login_by_bind` and no `ldap.disabled`, a locked entry's app password logged in.
- **Cause:** Nothing asks LDAP about such a login.
- **Fix:** Without that filter, a listing marks each account: its app passwords open nothing, none can be added, and `config check` names those who have one.
- **Cost:** Such a site must set the filter. Nothing checks that it matches LDAP's locks.
- **Test:** `TestAppPasswordsWorkOnlyIfLDAPsLocksCanBeSeen`.
