# S32: a move kept mail that was purged between its passes, and could drop deleted mail

**Fixed**, before any release had it.

- **Found by:** [the attack on deleted mail](../checks/attack-deleted-mail.md).
- **Cause:** the new pair binned whatever left its copy, not knowing why. So it kept what was purged, or moved to another account, during the move.
- **Fix:** it bins nothing by itself. The old pair sends what it has kept, after each pass.
- **Also:** a move to a pair of 1.0 dropped all deleted mail, with a line in the log. It now waits for that pair's upgrade. That was tried by hand, as the tests have no earlier program.
- **Later:** a copy that was deleted before the move, and had been sent, still missed a purge: [T41](T41-a-move-resends-deleted-mail.md).
- **Test:** `TestMailThatIsPurgedDuringAMoveIsNotKeptByTheNewPair`.
