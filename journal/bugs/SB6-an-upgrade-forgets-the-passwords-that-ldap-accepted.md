# SB6: an upgrade forgets the passwords that LDAP had accepted

**Open.** Rank 3. Found by an independent test of the fixes for KN3 and KN4.

- **Breaks:** D28: known users go on while the database is away.
- **Shows:** with `login_by_bind`, a user logs in on each side with 1.1.0. Both are upgraded, and LDAP goes away. Both refuse her unchanged password. Each user needs one more login on each side while LDAP is up.
- **Cause:** `recall` (internal/accounts/auth/bind.go) wants the password's date in `<witness>.binds`, and 1.1.0 wrote none.
- **1.1.0** lets her in.
- **Idea for a fix:** take a file with no date if it is newer than LDAP's date of the change. Or state this cost in the upgrade's page.
