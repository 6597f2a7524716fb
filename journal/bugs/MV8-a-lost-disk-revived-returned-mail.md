# MV8: a lost disk revived mail that had gone to a shared folder and back

**Fixed.**

- **Found by:** an independent attack on the new rules for moves and renames, on real processes.
- **Showed:** apart, a expunged a message. Side b moved it to a shared folder and back, and lost its data folder. It came back.
- **Cause:** only the mover's own disk deleted the returned message.
- **Fix:** the side that takes over its changes does, by the same test. It goes only by [a word from before the sides met again](../one-rule-for-moves.md#mail-that-comes-back-from-another-account).
- **Test:** `TestALostDisksTripByAnotherAccountSavesNothing`, and `TestTheSameStepsEndInTheSameMailboxes` (`sim`).
