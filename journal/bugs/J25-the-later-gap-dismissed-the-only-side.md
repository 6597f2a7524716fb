# J25: a machine with the later gap dismissed the only machine of the other side

**Fixed.** It came from the first fix of [J18](J18-a-forgotten-gap-kept-a-machine-in-service.md), and was in no release.

- **Found by:** an independent check of the fixes.
- **Showed:** a pair had had two meetings with no sound disk. A new side a knew only of the first, from a backup or from a repaired b. The b of the second told it that it was replaced, and it stopped serving.
- **Cause:** the later gap was taken for the later history. But a pair can go back to an earlier one.
- **Fix:** when each knows of a gap that the other lacks, neither dismisses the other. Dates no longer count: see [Spares](../spares.md).
- **Test:** `TestTheLaterGapAloneDismissesNobody` (`protocol`).
