# L17: A row whose id was NULL opened the former owner's mail

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** An address was reused, and the new row's id was still NULL. The hold lifted, and the new person got the old mailbox.
- **Cause:** An empty id was taken to mean that the site has no ids.
- **Fix:** The listing knows whether the query has an `id` column, or LDAP an `attributes.id`. If so, a row without one puts an account that has had an id on hold, even if no row has one. `config check` names such rows.
- **Cost:** If LDAP stops showing the ids, all accounts are on hold until it shows them again.
- **Test:** `TestARowWithoutAnIDDoesNotOpenTheMailOfOneThatHadOne` in test/accounts; rows of `TestReconcile`.
- **Attack:** Held, with real processes; see [the check](../checks/attack-names.md#with-real-processes).
