# UG1: An account that 1.0.0 put on hold opens its old owner's mail to whoever is given that name after the upgrade

**Fixed.** Rank 1.

- **Found by:** an independent test of upgrades with accounts in a database.
- **Promise:** D29: a name's new owner gets none of the old one's mail. databases.md: "Without ids, an account on hold comes back by itself only with the very password hash that it had. One that had none ... waits for `account accept`." CHANGELOG.md says so too. The limit for rows without ids is only for one that is made again between two listings (L41).
- **Showed:** a pair runs 1.0.0 on PostgreSQL with no id column, as in that release's examples for PostfixAdmin. Ann's row is deleted, and her account goes on hold. Both sides are upgraded. Only then is a row made for her address, with another password. That password logs in and reads Ann's mail, on both sides, and status says OK. It takes no fault or slip, and the upgrade may be rolling or at once. Adding the `id` column at the upgrade, as CHANGELOG.md advises, doesn't help (`--ids`): the old mailbox takes the newcomer's id. If the row is deleted after the upgrade, the newcomer reads nothing.
- **Cause:** 1.0.0 drops the password at a hold, and writes no `last_password`. `auth.Record.Recognises` takes an empty `LastPassword` as a match for any row, and `userdb.Reconcile` fills it in only while `old.Held == ""`. So each such hold stays open for good, also in data that 1.1.0 has since run on. By reading, a fleet has the same, as `account follow` uses `Reconcile`.
- **Fix:** a hold that says nothing of its owner ends for no row (`Record.Recognises`). The two kinds that are meant for the first row now say so, with `claimant=anybody`: the empty account that `account accept` makes, and an account of the file that is held while a database takes it over.
  The lead was to treat every such hold as one with no password. But `account accept` wrote the very same line for a new owner, who would have waited for ever. A mark in `last_password` would have had a peer with 1.1.0 hold that owner too.
- **Cost:** the old owner's own row also waits for `account accept --keep-mail`. So does a new owner without ids whom 1.1.0 has accepted and not yet listed. A side that still runs 1.1.0 has the bug.
- **Test:** `TestWhoseAccountARowIs`.
