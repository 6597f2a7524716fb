# EL1: behind a backlog, a move that was taken back revived deleted mail

**Fixed.**

- **Found by:** an independent reading of the merge, shown on real processes.
- **Showed:** apart, a moved a message to Trash and back. Side b changed 3,000 flags, and deleted it by way of Trash. It came back in INBOX.
- **Cause:** the window held b's tombstone back, so a's first move met it on b. That raised the tombstone's `Moves`, which a then read as moves that the deleting client had seen.
- **Fix:** what is heard later goes in `MovesSince`, which [the one function](../one-rule-for-moves.md) doesn't read. It holds once both sides have it.
- **Test:** `TestAMoveSavesAMessageByWhatTheClientsDidAlone`, and `TestTheSameStepsEndInTheSameMailboxes` (`sim`).
