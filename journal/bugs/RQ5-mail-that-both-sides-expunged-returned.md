# RQ5: mail that both sides had expunged returned after a lost disk

**Fixed.**

- **Found by:** an independent comparison of runs with a lost disk and without, on real processes.
- **Showed:** apart, a expunged a message. Side b moved it to Later and back, expunged it too, and lost its data folder. It came back.
- **Cause:** `deleteRescued` took a deletion from the same folder for a retelling of the survivor's own.
- **Fix:** it goes by whether the deletion knew of the move. That tells them apart, as [a tombstone is never raised](EL1-a-backlog-let-an-undone-move-revive-mail.md).
- **Test:** `TestAMoveSavesAMessageByWhatTheClientsDidAlone`.
