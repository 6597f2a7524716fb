# MX2: `restore account --undo` also took an earlier restore that broke off, from another backup

**Fixed.** It came with the fix of [PV1](PV1-an-undo-takes-back-another-restore.md), and was in no release.

- **Found by:** an independent check of that fix, on real processes.
- **Showed:** a restore from a folder of backups was interrupted. A later one read a newer backup there, and brought 1 message. Its undo took 257. That breaks D32.
- **Cause:** a run that broke off was joined to the next that had named its backup alike, though one name can stand for many backups.
- **Fix:** two runs are one restore only if they read the same backup, or point of an off-site copy, and had the same `--into`.
- **Cost:** if a newer backup comes between an interrupted run and its repetition, `--undo` takes only the second's mail. The first's is taken by naming its own backup, which an off-site copy doesn't allow.
- **Test:** `TestARunFinishesOnlyOneThatReadItsBackupIntoItsFolder`, which has no off-site copy.
