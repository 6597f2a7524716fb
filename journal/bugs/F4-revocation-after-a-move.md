# F4: after a move away and back, a restored side gave a revoked right back

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** a former guest read the folder again, on both sides. An import after a move did the same.
- **Cause:** leaving a pair wiped all records of revocations, and a parcel had only the live entries.
- **Fix:** leaving revokes every entry, in one note for each folder that names nobody and outlasts the wipe. A parcel also carries the entries that clients have emptied.
- **Cost:** one small record for each shared folder stays on a pair that the account has left. A new field in the parcel.
- **Test:** the tests marked `Bug F4` (`test/fleet`, `merge`), `TestARestoredBackupUndoesNoRevocationAfterAMove`, `TestARestoredSideGivesNoRevokedRightBack`, and the guard tests marked `Bug Z7` (`stories`).
- **Attack:** Held, with real processes; see [the check](../checks/attack-names.md#with-real-processes).
