# L21: A remembered LDAP password outlived its name's owner

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** In a fleet, with LDAP away, a name's first owner opened the next owner's shared mailboxes.
- **Cause:** A shared mailbox carries its members by name, so the remembered password was looked for under the name's first key.
- **Fix:** It is looked for under the member's key. If a rename hides which key that is, it is kept under the mailbox's list of members.
- **Cost:** While LDAP is away, a renamed member is told to try again unless they have opened that mailbox on that server since its members last changed.
- **Test:** Two tests marked `Bug L21` in internal/accounts/auth.
- **Attack:** Held, with real processes; see [the check](../checks/attack-names.md#with-real-processes).
