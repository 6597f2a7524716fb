# Q17: a new machine with an old file let a name's new owner into the old owner's mail

**Fixed.**

- **Found by:** an independent check of accounts and logins.
- **Showed:** a database with ids had taken over a file's accounts, and then gave one name to somebody new. Both sides held that name. Side b's machine was replaced, with the file from before the database. It took the new id for the old mailbox, and the new person read that.
- **Cause:** only the line has the id, a line without one takes any, and a side took from its peer only the lines that it lacked.
- **Fix:** at its first meeting, which comes before its first listing, a side also takes the peer's line in place of one that has no id.
  And each side keeps a copy of the ids, for a line that loses its own later, as when the file is overwritten with an old one. Only `account accept --keep-mail` makes it forget one.
- **Cost:** the file `<witness>.ids`, with a line for each account whose id is not in its key.
  The copy outlasts a return to the plain file, so a second takeover from a table that is numbered anew holds the accounts until it is deleted: `docs/databases.md` has the steps (`TestATableThatIsNumberedAnew...`).
  It is not dropped at a start without a database, as a configuration that was rolled back by mistake would then bring this bug back.
  A side that was down during `account accept --keep-mail`, and starts with an old file, needs that command too.
- **Test:** the tests marked `Bug Q17` (`roster`).
- **Attack:** it still happened if the account had been renamed, as the lines were judged before the rename was carried out. They are now judged after (`TestANewMachineLearnsWhoseARenamed...`).
  And the copy was made only at a listing, so a file that was overwritten before the first one still took any id. An id that the copy lacks is now added whenever the file is read, at the cost of one more pass over its lines (`TestAFileThatIsOverwrittenBefore...`).
- **Until the next listing** an old file still lifted a hold. A side now keeps its held lines in `<witness>.holds`, and defers a name whose line has lost its hold.
  Only that side's own listing, or a command, lifts one: the peer's may come from a stale replica. The listing starts from the kept line, so it judges as if the file had never been touched.
  The cost is a line for each account that is on hold, and one more pass over the file at each change (`TestAnOldFileLiftsNoHold...`, `TestAHoldOutlastsAnOldFileAndARestart...`).
- **Tried before that:** to doubt a line whose id is missing, or is not the copy's, on a side that has a database. The test then passes, but the copy doesn't say who was on hold.
  So an old file shut out every account that had been taken over, for as long as the database was away. And one that the table no longer had stayed shut out after any number of listings. That was not kept.
- **Both machines lost:** an independent test of the known limits set a pair up again from a backup and its first account file, and the new owner read the old one's mail. A backup had no ids, but it has the later owner's mail under a later key.
  Before a database takes over an account of the file, a side now catches up and looks for such mail, and holds the name if there is some (`TestAPairWithOnlyItsFirstAccountFile...`). That costs one pass over the store's accounts.
  That missed a later owner who had no mail, so each listing now gives such an owner a record in the store (`TestTheStoreTellsOfALaterOwner...`).
- **A backup from before the change** still told nothing. Each listing now writes the copy of the ids into the store too. A machine that has never listed takes them from there, and gives them to a peer that is new (`TestTheStoreTellsBothSidesWhoseAnAccountWas`).
  That costs a small record for each account that was taken over. An id among each account's replicated records was weighed: a takeover would then change every account, and each start load them all.
- **Limits:** a side that has lost its files, and whose peer is gone, knows no ids: that is D29's "database without ids". Nor has a backup that 1.1.0 made, or one from before the takeover.
