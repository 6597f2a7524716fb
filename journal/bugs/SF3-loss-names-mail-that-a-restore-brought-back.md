# SF3: `loss` names mail that a restore has brought back

**Fixed.** Rank 3. Found by an independent test of the first fix of RB8, which caused it.

- **Showed:** side b took 20 messages apart, was backed up and restarted, lost its disk, and was restored. All 20 crossed, but `loss` exited with 2.
- **Cause:** the backup was compared with the outbox's last frame, and each start adds one.
- **Fix:** it is compared with [the last change that was acknowledged alone](../a-loss-is-never-ok.md), which a start doesn't move.
- **Test:** `TestALostDiskIsCriticalJustIfItHadAcknowledgedChangesOfItsOwn`.
