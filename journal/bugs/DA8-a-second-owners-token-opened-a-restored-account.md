# DA8: a name's second owner's token opened the first owner's restored account

**Fixed.** Rank 2.

- **Found by:** an independent test of the fixes to accounts.
- **Showed:** The newcomer was renamed, the first owner restored, and the newcomer's token read that mail.
- **Cause:** The check for CN8 passed over every first key.
- **Fix:** It goes by whether another key has had the name.
- **Test:** `TestANameIsDatedOnlyIfAnotherHasHadIt`.
