# F3: in a fleet, aliases got 550 or NOTFOUND

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** Routers refused all mail for imported aliases, and the wrong pair bounced any alias.
- **Cause:** Only `account follow` placed aliases, and servers never looked for them in the directory.
- **Fix:** An import places them, and a rename, a removal and a restore move them in the account's own transaction. A server defers another pair's alias, and forwards one's mail after a move as it does the account's.
- **Cost:** One more key in each read of the directory for an unknown name. Aliases that an earlier release imported need the import run again.
- **Test:** the tests marked `Bug F3` in `test/fleet` and `directory`.
- **Attack:** Held, but for an alias that two accounts had ([A1](A1-an-alias-with-two-owners.md)).
