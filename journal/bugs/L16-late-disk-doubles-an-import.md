# L16: a late disk doubled an import's batch

**Fixed.**

- **Showed:** home was lost with a batch that had not crossed, the import was run again, and the first disk came back.
- **Cause:** each run gave the same messages new identities.
- **Fix:** the identity follows from the source's folder, UIDVALIDITY, UID and bytes. If that is taken, by a message or a tombstone, the next in a chain is used.
- **Cost:** a hash and a lookup for each imported message.
- **Test:** `TestBugL16...` (`node`).
- **Left:** if the user has deleted such a message in between, the late disk brings it back once.
