# K288: one bad sector in an off-site folder stopped a restore

**Fixed.**

- **Found by:** [the attack on the off-site copy](../checks/attack-off-site.md), by reading.
- **Showed:** it was not run on a real disk. The restore ended with the read's error, and its way out cost the whole file.
- **Cause:** `EIO` counted as a failure of the target that may pass.
- **Fix:** such a sector is tried again for 5 s, and then read as zeros. The object is then damaged like any other, and its sound records are restored.
- **Left:** that attack's other lead: whoever has the bucket's credentials can add points that hide sound ones.
- **Test:** `TestABadSectorCostsAnObjectOnlyItsOwnBytes`.
