# DA4: one leftover date in LDAP kept the sessions of everybody's old passwords

**Fixed.** Rank 2. The fix for CN6 had brought it.

- **Found by:** an independent test of the fixes to accounts.
- **Showed:** In a directory that once had a password policy, a new password ended nothing.
- **Cause:** One entry with `pwdChangedTime` was taken as proof that the server dates every new password.
- **Fix:** That rule is gone. A session that ends too soon is the lesser harm.
- **Test:** `TestAnotherEntrysDateKeepsNoOldPassword`, which fails if such a rule is put back.
