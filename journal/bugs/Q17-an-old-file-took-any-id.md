# Q17: a new machine with an old file let a name's new owner into the old owner's mail

**Partly fixed.**

- **Found by** an outside tester of accounts and logins.
- **Showed:** a database with ids had taken over a file's accounts, and then gave one name to somebody new. Both sides held that name. Side b's machine was replaced, with the file from before the database. It took the new id for the old mailbox, and the new person read that.
- **Cause:** only the line has the id, a line without one takes any, and a side took from its peer only the lines that it lacked.
- **Fix:** at its first meeting, which comes before its first listing, a side also takes the peer's line in place of one that has no id.
- **Cost:** none.
- **Test:** `TestBugQ17...` (`roster`).
- **Attack:** it still happened if the account had been renamed, as the lines were judged before the rename was carried out. They are now judged after (`TestBugQ17ANewMachineLearnsWhoseARenamed...`).
- **Left:** the id is kept nowhere else. So a side that has met its peer, and whose file is then overwritten with such an old one, still takes the id that the database gives. Status warns that the files differ. The test is expected to fail.
  To take the peer's id at every comparison would not cure it, as the database may answer first, and it could undo `account accept --keep-mail`, which clears the id. A cure needs each side to keep the ids outside the file. That was not tried.
