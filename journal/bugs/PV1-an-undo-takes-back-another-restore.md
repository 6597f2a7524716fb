# PV1: `restore account --undo` deletes the mail of another restore

**Fixed.** It came with the first fix of [OT2](OT2-an-undo-deletes-mail-that-the-restore-never-brought.md), and was in no release.

- **Found by:** an independent check of that fix, on real processes.
- **Showed:** after restores from two times of an off-site copy, repeating the first with `--undo` took the second's mail. So it did if one named a folder of backups, and the other a backup in it. That breaks D32.
- **Cause:** a restore's record named an off-site copy by its target alone, and a folder of backups stood for any backup in it.
- **Fix:** the record has the backup as the command named it, with `--at` and `--key`, and `--undo` must name it so. An `--into` must agree too.
- **Test:** `TestAnUndoTakesTheRestoreThatNamedItsBackupAsItDoes`, which has no off-site copy.
