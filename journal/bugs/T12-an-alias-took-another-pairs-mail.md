# T12: in a fleet, a pair filed mail for another pair's account with the owner of an alias of that name

**Fixed.**

- **Found by:** an independent check of accounts and names.
- **Showed:** Ann had the alias sales@, and `account add` gave that name to an account on another pair. Mail for it that reached Ann's pair, as from a router with an old copy, got 250 and went to Ann.
  After a removal of sales@ it went to her again.
- **Cause:** Routers put a name before an alias, but a server knows only its own pair's names. Nothing took the alias out of Ann's record.
- **Fix:** `account add`, `rename` and `restore` take the alias away in the transaction that gives the name. An import and `account follow` do so once they have added their accounts. A restored account leaves out an alias that has become a name.
- **Cost:** The alias doesn't come back when that account is removed. Such a command fails while the alias's owner is moving. An import into a fleet with aliases reads all names once more.
  In a directory that has such an alias already, any import takes it away.
- **Test:** `TestNoPairTakesAnotherPairsAccountForAnAlias` (`directory`), for each way to give a name.
