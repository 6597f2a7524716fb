# OY7: restoring a dead side brings back mail whose restored copy was deleted

**Open.** Rank 2. 1.1.0 has it too.

- **Found by:** an independent test of the operator's tools.
- **Showed:** side b died with mail that a lacked. `restore account --alone` brought it back, and its user deleted some. After `restore server` on b's replacement, that was in INBOX again.
- **Cause:** `dropRestored` looks only at live copies. [T11](T11-a-better-disk-doubled-restored-mail.md) chose that.
- **Tried:** [deleting an original whose last restored copy has been deleted](OY7-attempt.patch). The script then held.
  But `TestDeletingRestoredMailSparesAnOriginalThatTurnsUp` failed once its side kept deleted mail. An operator who takes back a restore, as the other side is returning after all, leaves the same records, and would lose the originals.
  A copy that goes by way of Trash can't count either, as a moved one may have stood beside its original.
- **Idea:** put such an original in quarantine.
- **Test:** its script in test/known, which is expected to fail.
