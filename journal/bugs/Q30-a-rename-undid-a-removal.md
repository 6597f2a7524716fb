# Q30: a rename on the other side undid a removal

**Fixed.**

- **Found by:** an outside tester of accounts and logins.
- **Showed:** while the sides were apart, b renamed ann twice, and a then removed her. After the meeting she logged in on both sides, and status said OK. One later rename did it too, and so did an earlier removal and restore.
- **Cause:** commands are ranked by how many removals, restores and renames came before them, and then by date. So a rename could outrank a removal of which it knew nothing.
- **Fix:** only a later restore undoes a removal. The history records when an account was last restored, and a side whose removal is outranked with no such restore repeats it, under the account's new name.
  Status then warns, and the mail is kept, until `account restore` or `account erase`. A restore that knew of the removal counts as later whatever the clocks say.
- **Cost:** that one command. Format: `live_since` in the history; without it the date of the last rename or restore is used.
- **Test:** `TestBugQ30...` and `TestARestoreUndoesARemovalThatAFastClockHasDated` (`roster`).
- **Limits:** the removing side must be on this release, and the other obeys a moment after the meeting, once it has heard the repeated removal. A rename that 101206c ran after the removal can't be told from a restore, and stands.
  Between a removal and a restore that knew nothing of each other, the two clocks may decide.
