# SM3: A database that had just returned deferred mail with a `+`

**Fixed.**

- **Found by:** `TestTheDatabaseHangsAndDiesUnderLoad`, once, on a busy machine.
- **Showed:** one 451 for a known account's address with a detail.
- **Cause:** by reading, the question failed while the database was away, and the probe that followed found it back. The failure then counted as that of one question.
- **Fix:** such a question is asked once more.
- **It showed once more,** again on a busy machine, and the log's end no longer had it. The likely cause: both questions timed out, each probe was answered, and a delivery that had joined the shared question late got its 451.
  A fake clock shows that every time. Three minutes of stops and kills of a real MariaDB gave the first timeout three times on each side, and never the second.
  A question that times out is now never repeated, and defers nothing. One that does defer mail is logged with its error.
- **Cost:** one more question.
- **Test:** `TestADatabaseThatHasJustReturnedDefersNoDetail`, `TestADeliveryThatSharesASlowQuestionIsNotDeferred`.
