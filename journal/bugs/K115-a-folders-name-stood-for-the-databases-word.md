# K115: with the database away, mail for a new `smith+jones@` went to Smith

**Fixed.**

- **Found by:** a trial of the manual's limits on real processes.
- **Showed:** Smith had a folder `jones`. The row `smith+jones` was added, and the database stopped before the next listing. Its mail got 250, and was filed for Smith.
- **Cause:** a detail that named one of the account's folders stood without the database's word. Smith can make such a folder himself.
- **Fix:** that exception is deleted, with `KnowFolders`. An address with a `+` is a detail only if whoever has the names has denied it: now, or else last. See [the decision](../plus-addresses.md).
- **Cost:** while the database is away, the first mail for `name+Folder@` gets 451, as that for any other new tag did.
- **Test:** `TestANewRowWithAPlusIsNobodysDetailWhileTheDatabaseIsAway`.
