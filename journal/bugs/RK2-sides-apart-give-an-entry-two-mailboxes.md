# RK2: sides that are apart give one LDAP entry two mailboxes

**Open.** Rank 3.

- **Found by:** [a run of leads that had only been read](../checks/leads-on-accounts.md).
- **Shows:** A new entry has two addresses, and sides that are apart first see them in different orders. After they meet, each side has the account under its own name, and shows only the mail that it took. Status warns. Nothing is erased, and nobody else reads it.
- **Cause:** A new account takes the first value as its name, and its key has that name.
- **Tried:** A key made of the least value, which is the same on both sides. The side whose name is another then deferred all of its mail, as only a rename may give a key another name. Beside 1.1.0 the keys would also differ with no fault at all.
- **Weighed:** To add no such entry while apart. That defers each newcomer's mail for a whole outage of the peer. To name it by the least value changes which address logs in.
