# OT2: `restore account --undo` deletes mail that the restore never brought

**Fixed.**

- **Found by:** an independent check of the operator's tools, on real processes.
- **Showed:** `undelete` brought back 20 messages, and a later restore one. Its `--undo` deleted all 21, and exited with 0. That breaks D32 and D51.
- **Cause:** `Unrestore` took every restored copy of any message in the backup. Nothing said which run had made it.
- **Fix:** [each batch leaves a record](../putting-mail-back.md#taking-one-restore-back), and `--undo` takes what the last restore from that backup alone has made. It may be given beside `--into`, and with the folder of backups after a later backup.
- **Cost:** a restore that 1.3.0 has made can't be taken back, nor one from over a year ago. `--undo` reads all of the account's records, 512 in a step.
- **Test:** `TestAnUndoTakesOnlyWhatTheLastRestoreHasBrought`, `TestUndoingARestoreTakesOnlyWhatItAloneHasMade`, `TestTheLastRestoreIsOneRunAndThoseThatItHasFinished`.
