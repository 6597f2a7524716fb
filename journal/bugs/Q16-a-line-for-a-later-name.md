# Q16: a line that was written in for a renamed account's later name got its UIDVALIDITY

**Fixed.**

- **Found by:** an independent check of accounts and logins.
- **Showed:** ann was renamed to anne, and then removed or renamed again. A line for anne, with no `key=`, was then written into the files. It was served at once, as an empty mailbox with the old owner's UIDVALIDITY, so UID 1 named two messages.
- **Cause:** a line was held only against the history of its key, and the earlier owner's key was `ann`.
- **Fix:** such a line waits for `account add` or `restore`, like that of any removed account, and status says so. The command records the line's key as removed, so that the peer drops it too, and warns if it has any mail.
- **Cost:** `account list --removed` shows that key until it is erased.
- **Test:** the tests marked `Bug Q16` and `TestALineThatAnEarlierReleaseHasServed...` (`roster`).
- **Attack:** the fix did harm. A new machine that was given the history held a line which its peer had served since before the upgrade, and the `account add` that status advised then retired that account.
  At its first meeting a side now serves such a line if its peer does (`TestANewMachine...`).
  A database that listed the name took a waiting line over, and it was then served. It no longer does (`TestADatabase...`).
- **While apart:** a side that read the line before it had heard of the rename went on serving it. A rename now [needs the peer](../account-commands-apart.md), so both sides know of every name that an account has had (`TestALineWrittenInWhileApart...`).
- **Limit:** a line that a side has already served stays an account there: one from before the upgrade, or on a side that was wrongly declared gone. It has shown its UIDs, and its mail can't be moved to another key.
