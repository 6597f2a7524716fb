# RP6: a backup from the middle of a catch-up cost agreed mail its UIDs

**Fixed,** for the side that followed.

- **Found by:** an independent test of replication.
- **Showed:** after a restore of one side, all 8,100 UIDs of a folder vanished on both, and came back above 16 million.
- **Cause:** a verdict's first part raises `Next`, and the folder counts as shown until its last. `Suspect` took that view for one that had gone past UIDs without showing them.
- **Fix:** the view keeps the `Next` that it had before that part, with its mark. While the mark is the same, `Suspect` looks only below that.
- **Left,** by reading: a leader in mid-join has such a view too. It may show that under the same mark, so the rule would not be safe there.
- **Test:** `TestABackupFromTheMiddleOfAVerdictTakesNoAgreedUID`.
