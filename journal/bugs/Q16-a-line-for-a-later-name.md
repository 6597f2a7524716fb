# Q16: a line that was written in for a renamed account's later name got its UIDVALIDITY

**Fixed.**

- **Found by** an outside tester of accounts and logins.
- **Showed:** ann was renamed to anne, and then removed or renamed again. A line for anne, with no `key=`, was then written into the files. It was served at once, as an empty mailbox with the old owner's UIDVALIDITY, so UID 1 named two messages.
- **Cause:** a line was held only against the history of its key, and the earlier owner's key was `ann`.
- **Fix:** such a line waits for `account add` or `restore`, like that of any removed account, and status says so. The command records the line's key as removed, so that the peer drops it too, and warns if it has any mail.
- **Cost:** `account list --removed` shows that key until it is erased.
- **Test:** `TestBugQ16...` and `TestALineThatAnEarlierReleaseHasServed...` (`roster`).
- **Limits:** a line that a side has already served stays an account there, as it may have mail: one from before the upgrade, or one that the side read before it had heard of the rename.
