# DF6: the advice for a vanished name was refused

**Fixed.**

- **Found by:** an independent test of the fixes of fleets.
- **Showed:** `account add` said that two accounts would have one key, so status stayed critical.
- **Cause:** as DF1: the name had a renamed account's key kept for it.
- **Fix:** DF1's.
- **Cost:** DF1's.
- **Test:** `TestARenamedAccountsKeyIsNotKeptForItsLastName`.
