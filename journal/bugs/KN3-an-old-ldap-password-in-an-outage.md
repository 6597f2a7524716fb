# KN3: a changed LDAP password worked again as soon as LDAP was down

**Fixed.**

- **Found by:** an independent test of the known limits.
- **Showed:** With `login_by_bind`, a stolen password read new mail on the side where its owner had not logged in since.
- **Cause:** Only a login on that server replaced the remembered hash.
- **Fix:** Each listing copies the date of the entry's password, or else of the entry. A remembered hash counts only under the date that it was noted with. A login with a new password first brings the copy up to date.
  The date has a field of its own: inside what stands for the password, it would fail every bind on a server with 1.1.0.
- **Cost:** Hashes that 1.1.0 remembered count for nothing. An entry with no date of its password, whose logins LDAP dates, keeps the bug; `config check` names it.
- **Test:** `TestANewPasswordInLDAPEndsTheOldOne`.
