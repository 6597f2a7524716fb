# KL8: `undelete` doubles filed mail that was marked before a move

**Fixed.**

- **Found by:** an independent reading of what RC10 had left, shown on real processes.
- **Showed:** a client filed a message by COPY and `\Deleted`, and the account moved to another pair before the EXPUNGE. Once the copy was deleted too, `undelete` brought back both. That breaks D51.
- **Cause:** `undelete` pairs the two by the stamp of that flag, and a move carried none.
- **Fix:** a move carries that stamp. One from a pair of 1.3.0 still doesn't.
- **Test:** `TestDeletedMailKeepsWhenItWasMarkedThroughAMove`.
