# OY9: after an upgrade, `undelete` took the older of two deletions

**Fixed.** Rank 3. It came with RJ1's fix.

- **Found by:** an independent test of the operator's tools.
- **Showed:** a message was deleted from a shared folder, restored, moved to a private one, and deleted on the side with 1.1.0. It was undeleted to the shared folder.
- **Cause:** a record with no stamp always lost, as a rebuild's guess has none. Nor has any deletion by 1.1.0.
- **Fix:** the guess is now marked, as for [OY4](OY4-a-restored-side-dated-old-deletions-today.md). Of two real deletions, the later stands.
- **Test:** `TestTheLaterDeletionStandsThoughItHasNoStamp`.
