# KN4: with `login_by_bind`, a new password ended no session

**Fixed.**

- **Found by:** an independent test of the known limits.
- **Showed:** Ten listings after the change, the old password's session read new mail.
- **Cause:** What stands for the password doesn't change with it.
- **Fix:** A session ends when [that date](KN3-an-old-ldap-password-in-an-outage.md) changes.
- **Cost:** Where LDAP dates no password, any change of an entry ends its sessions.
- **Test:** `TestANewPasswordInLDAPEndsTheOldOne`.
