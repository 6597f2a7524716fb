# Q30: a rename on the other side undid a removal

**Open.**

- **Found by:** an outside tester of accounts and logins.
- **Showed:** while the sides were apart, b renamed ann twice, and a then removed her. After the meeting she logged in on both sides, and status said OK. One later rename did it too, and so did an earlier removal and restore.
- **Cause:** commands are ranked by how many removals, restores and renames came before them, and then by date. So a rename could outrank a removal of which it knew nothing.
- **Fix:** none. The side whose removal gives way to a rename logs an error that says to remove the account again. If it gives way to an earlier restore, nothing is logged.
- **Tried:** the history recorded when an account was last restored, and a side whose removal was outranked with no later restore repeated it, under the account's new name.
  That cured every case above, and was undone, as a second tester found that it did worse harm:
  - A merge in which a rename outranked a restore forgot the restore. An old copy of the history then removed the live account on both sides, and its mail bounced.
  - With a database, the removing side had made a new account under the new name. That took the removed one's place, so the person had an empty mailbox with the same UIDVALIDITY, and `account restore` refused.
  - If the name had a new owner, the other side never got her line, and deferred her mail for good.

  To keep the later restore in a merge might cure the first. The second needs the listing to know the ids of removed accounts, and the third a line to be fetched when a name comes free. None of those was tried.
- **Cost:** none.
- **Test:** `TestBugQ30OnlyALater...` (`roster`), expected to fail. `TestBugQ30AnOldCopy...` guards against the first harm.
- **Left:** all of it. If the removing side has also given the account's name, or its new one, to somebody else, both sides defer that name's mail, and status says that it is given to two accounts.
  With a database, the removing side may make a second, empty mailbox under the new name. It has the same UIDVALIDITY, and is served there until the meeting, and deferred after it.
