# CN5: with the manual's filter, a few guesses locked an LDAP account for good

**Fixed.** Rank 2.

- **Found by:** an independent test of logins and connectors.
- **Showed:** With `ldap.disabled = "(pwdAccountLockedTime=*)"`, an account stayed shut long after LDAP's lock for wrong passwords had run out.
- **Cause:** OpenLDAP takes that attribute away only at the next bind, and none is made for a disabled account. The filter was the manual's mistake.
- **Fix:** The manual gives the filter for an administrator's lock, and `config check` names the other. The server still obeys whatever filter it is given.
- **Weighed:** To leave passwords to the bind, and have the filter stop only app passwords, would let in everybody whom a site's own attribute disables.
- **Test:** `TestTheCheckNamesAFilterThatLetsStrangersLockAccounts`.
