# Whose account a row is, when the database doesn't say

## A row that is deleted and made again
The review of 50b7ed17 deleted a PostfixAdmin mailbox, waited for the hold, and made it again with another password. That opened the old owner's 20 messages.

| option | |
| --- | --- |
| Every return waits for a command | Safe. But one wrong query, or a replica that is restored, then costs a command for each account. |
| **A return with the same stored hash goes on by itself** | A mistake that is undone brings back the same bytes. A new customer has at least another salt. |
| **Ids in the examples**, from `username` and `created` | Also sees a change between two listings. The id changes with the address, so a rename needs `accept --keep-mail`. `created` alone would be shared by rows made in one second. |

We took the last two. The hold keeps a digest, `last_password`, and not the hash, which would be a way in for any code that forgot the hold.
An account that had no password, or only a DN to bind with, has nothing to be known by, and waits. That includes disabled ones, whose hashes are not copied.

No digest means "any password". That is what `account accept` leaves, in this release and the last, so neither command needed a new form.

A side that is down while the row is gone sees only a new password. So it takes the hold from its peer, which it hears before it lists. It takes only `other-password`.
Had it taken `not-in-database` too, a peer that can't reach the database would put the account back on hold after each listing. A side that missed the gap and is also apart can't know.

## An LDAP entry with several names
Values have no order (RFC 4511, 4.1.7), and we took the first. Writing them the other way round held the account, and made an empty one of its alias.

| option | |
| --- | --- |
| The least value | The same everywhere, but it would rename existing accounts, and again whenever an alias is added that sorts first. |
| Refuse such entries | They are common, and the manual allowed them. |
| **Keep the name that the account has** | Only a new account takes the first. |

The account is found by its id, or else as the one that has the first value as an alias. If the first value is new, `[new, ann]` may be Ann with one more address, or a newcomer who was given hers. The password decides, and in doubt it is a hold.
Only the database's own accounts are candidates: otherwise a new entry `[carl, help]` would take over the shared mailbox `help`.

Left: sides that are apart, and first see an entry in different orders, [give it different names](bugs/RK2-sides-apart-give-an-entry-two-mailboxes.md).

## Referrals
Following one sends `bind_password`, and by bind the users' passwords, to whatever host an entry names. Failing the whole listing would stop every Active Directory, which always refers to three partitions from the top of a domain.
So what was found is served, and no name is called unknown until the operator has said that a referral hides nobody. Those three are passed over by name. That was tried with such a referral in slapd, and not with Active Directory.
