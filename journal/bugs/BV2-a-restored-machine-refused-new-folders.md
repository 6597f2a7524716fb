# BV2: a machine whose witness was a copy refused CREATE and RENAME until it met its peer

**Fixed.** It was in no release.

- **Found by:** an independent test of the fix of [K107](K107-a-rollback-outruns-the-small-skip.md), on real processes.
- **Showed:** after mail to a few folders, CREATE got `NO [LIMIT]`, and a script's `fileinto :create` filed in INBOX. And a RENAME that came before any mail got the UIDVALIDITY that the lost run had given another folder, as it does in 1.3.0 (BV1).
- **Cause:** each folder that started again moved the counter on by the time of day, far beyond what the peer's jump would clear. Nothing else moved it at all.
- **Fix:** while a start's signs stand, every new UIDVALIDITY is 131,072 to 262,144 above the agreed counter. That counts from one place, so it doesn't add up.
- **Test:** `TestARestoredMachineRenamesFoldersUnderUIDValiditiesOfItsOwn`.
