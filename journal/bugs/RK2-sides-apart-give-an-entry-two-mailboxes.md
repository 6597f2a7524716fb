# RK2: sides that are apart give one LDAP entry two mailboxes

**Open.** Rank 3.

- **You see:** A new LDAP user finds different mail on each side, and status says that the account's key differs.
- **When:** The entry has several addresses, and their order changed while the sides were apart, between their first listings of it.
- **What to do:** Add a new entry's further addresses after the first, and don't reorder them during an outage. Nothing is erased: `twinbox export --key` saves either mailbox.
- **Found by:** [a run of leads that had only been read](../checks/leads-on-accounts.md).
- **Shows:** A new entry has two addresses, and sides that are apart first see them in different orders. After they meet, each side has the account under its own name, and shows only the mail that it took. Status warns. Nothing is erased, and nobody else reads it.
- **Cause:** A new account takes the first value as its name, and its key has that name.
- **Tried:** A key made of the least value, which is the same on both sides. The side whose name is another then deferred all of its mail, as only a rename may give a key another name. Beside 1.1.0 the keys would also differ with no fault at all.
- **Weighed:** To add no such entry while apart. That defers each newcomer's mail for a whole outage of the peer. To name it by the least value changes which address logs in.

## A second attempt: the key from the id alone
[Six lines](../keys-from-ids.patch) give each new account with an id the key `ID*0*ID`, and a line in the history with its name, as if it had been renamed at once.
The rules for renames then settle the name when the sides meet. The script holds, and so do 84 of the 85 tests in test/accounts. It was not taken, as the name in a key is what is left when the account files are lost:

| with the patch | |
| --- | --- |
| Both sides lose their account files, and list the database again | Today each account gets its key back, and its mail. With the patch an account from 1.2.0 got a new key, and showed an empty INBOX. A gate on the peer's release doesn't help. |
| Mail is found for a row that only a lost system disk knew | Status names it by a hash, so nobody can tell whose it is. That is the one test: `TestMailForARowThatOnlyALostSystemDiskKnewIsNamed`. |
| The logs, and lists of a shared mailbox's members | They print a key's name, so by reading they would show a hash for every new account. |

The first needs a search of both stores for the id before any key is made. The others need the name stored with the mail. Every site with ids would pay that, for a fault that needs a reordering within one outage.
To use such a key only for entries with several addresses, or the least address, is worse than today: an alias that is added between the sides' listings then splits the account, and that is commoner than a reordering.
