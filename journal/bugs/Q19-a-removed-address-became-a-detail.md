# Q19: mail for a removed or renamed account with a `+` in its name went to another person

**Fixed.**

- **Found by:** an independent check of accounts and logins.
- **Showed:** after `account remove smith+jones@x`, or a rename, its mail got 250 and went to smith@x. The documents say 550.
- **Cause:** only present names and aliases came before a detail ([F14](F14-plus-in-a-name.md)).
- **Fix:** so does a name that a command has taken from an account, on a lone pair, in a fleet and at the router. It gets 550.
- **Cost:** such an address never becomes a detail again. If smith is to have its mail, make it an alias.
- **Test:** the tests marked `Bug Q19` (`cmd/twinbox`, `directory`).
- **Later:** a pair that can't reach the directory defers each such address that the directory has not denied ([KL11](KL11-without-etcd-a-new-plus-account-was-a-detail.md)).
