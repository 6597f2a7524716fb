# SM3: A database that had just returned deferred mail with a `+`

**Fixed.**

- **Found by:** `TestTheDatabaseHangsAndDiesUnderLoad`, once, on a busy machine.
- **Showed:** one 451 for a known account's address with a detail.
- **Cause:** by reading, the question failed while the database was away, and the probe that followed found it back. The failure then counted as that of one question.
- **Fix:** such a question is asked once more.
- **Cost:** both questions share CN14's 1.5 s, so one that keeps failing slowly can now end with the last listing's answer.
- **Test:** `TestADatabaseThatHasJustReturnedDefersNoDetail`.
