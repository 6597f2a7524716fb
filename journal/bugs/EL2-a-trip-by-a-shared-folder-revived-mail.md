# EL2: a move by way of another folder and a shared one, and back, revived deleted mail

**Fixed.**

- **Found by:** an independent reading of the merge, shown on real processes.
- **Showed:** apart, a moved a message from INBOX to Later, to a shared folder, and to INBOX, while b expunged it. It came back.
- **Cause:** `deleteReturned` had its own form of the rule. It compared only with the folder from which the message had left the account.
- **Fix:** it asks `Reaches`, as for any move, about the folder in which the message is now. See [the one function](../one-rule-for-moves.md).
- **Left:** [KC4](KC4-a-move-to-a-shared-folder-and-back-revives-deleted-mail.md)'s cases.
- **Test:** `TestATripByAFolderAndAnotherAccountSavesNothing`, and `TestTheSameStepsEndInTheSameMailboxes` (`sim`).
