# L9: With `login_by_bind`, a name's new owner opened the old owner's mail

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** An LDAP entry was deleted and made again under the same DN. Until the next listing, the new person's password opened the old mailbox.
- **Cause:** The login bound to the DN, and never looked at the id.
- **Fix:** What stands for the password now has the hashed id beside the DN. After a good bind the server reads the entry's id, as the user who lists the accounts, and compares.
- **Cost:** With `attributes.id`, a second bind and a search for each login. The stored value changes once, which ends those sessions and forgets the remembered passwords.
- **Test:** `TestANewEntryOfTheSameNameDoesNotOpenTheOldOwnersMail` in test/accounts, against slapd.
- **Attack:** Held, with real processes; see [the check](../checks/attack-names.md#with-real-processes).
