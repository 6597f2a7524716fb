# AC18: `account lock` silently missed a side whose file was cut short

**Fixed.**

- **Found by:** an independent test of accounts and logins.
- **Showed:** The command said nothing. The user still logged in on that side, also once its file was back.
- **Cause:** With no line to change, the command was stored as heard.
- **Fix:** While its file is in doubt a side carries out nothing, and the command says so. Rules for a missing line stay unheard until it is back. Meanwhile that user is shut out, as in [RE5](RE5-a-side-that-cannot-write-a-lock-ignores-it.md).
- **Cost:** None.
- **Test:** `TestALockThatCannotBeWrittenCountsAllTheSame`.
