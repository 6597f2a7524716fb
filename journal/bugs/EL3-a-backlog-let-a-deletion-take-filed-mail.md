# EL3: behind a backlog, a deletion in INBOX took mail that the other side had filed

**Fixed.**

- **Found by:** an independent reading of the merge, shown on real processes.
- **Showed:** apart, a moved a message to Work, to a shared folder, and back to Work. Side b changed 3,000 flags, and expunged it in INBOX. It ended in no folder.
- **Cause:** [EL1](EL1-a-backlog-let-an-undone-move-revive-mail.md)'s. The handoff's tombstone raised b's, so the move to Work counted as seen.
- **Fix:** EL1's.
- **Test:** `TestABacklogLetsNoDeletionTakeMailThatCameBackToAnotherFolder`, and `TestTheSameStepsEndInTheSameMailboxes` (`sim`).
