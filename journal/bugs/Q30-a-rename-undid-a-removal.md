# Q30: a rename on the other side undid a removal

**Fixed.**

- **Found by:** an independent check of accounts and logins.
- **Showed:** while the sides were apart, b renamed ann twice, and a then removed her. After the meeting she logged in on both sides, and status said OK. One later rename did it too, and so did an earlier removal and restore.
- **Cause:** commands are ranked by how many removals, restores and renames came before them, and then by date. So a rename could outrank a removal of which it knew nothing.
- **Fix:** an entry records which removals its restores have seen (`undone`), and a merge takes the union. A removal that is outranked but not among them is made again, one turn later and under the account's new name.
  Both sides derive that same entry with no clock. Status warns, and the mail is kept until a restore or an erase. Two removals that meet are both kept (`rivals`), so that undoing one doesn't undo the other.
- **Tried first:** the history recorded when an account was last restored, and a side whose removal was outranked with no later restore repeated it, under the account's new name.
  That cured every case above, and was undone, as a second check found that it did worse harm:
  - A merge in which a rename outranked a restore forgot the restore. An old copy of the history then removed the live account on both sides, and its mail bounced.
  - With a database, the removing side had made a new account under the new name. That took the removed one's place, so the person had an empty mailbox with the same UIDVALIDITY, and `account restore` refused.
  - If the name had a new owner, the other side never got her line, and deferred her mail for good.

  Now no merge forgets a restore. A listing makes no account with the id of one whose removal has yet to cross. And the renaming side carries the removal out itself, before the other commands of that round, so the name is free for its new owner's line.
- **Cost:** 20 bytes of history for each restore.
- **Test:** the tests marked `Bug Q30`, and `undoing_test.go`: a test for each other harm, and 20,000 random stories against a model (`roster`).
- **Limits:** 50b7ed17 keeps no such record, so its commands are still ranked by turn, and a side whose removal gives way to its rename logs an error. To guess from the line's `restored=` would remove a live account whose file is generated.
  And if a side undoes its own removal after the peer has made it again, the account ends removed, with the warning.
