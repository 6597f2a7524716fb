# B21: a pair knew an account by a name that it had left

**Fixed.**

- **Found by:** an independent check of accounts and names.
- **Showed:** Ann was renamed, moved to another pair, renamed back, removed, restored, and moved home. Her guests were then told that her folders don't exist (D27), until the servers were restarted.
- **Cause:** a server remembers the name of each key whose account was renamed, and corrects that when it sees a record with that key in it. A restored record whose key is its name has none.
- **Fix:** `Share.NameNow` answers with the name whose record has the key, as `WithKey` did, and goes by its memory only if there is none.
- **Cost:** a renamed account's record is read once more for each look-up by key.
- **Test:** `TestAnAccountThatReturnsIsKnownByItsPresentName` (`internal/fleet/directory`).
