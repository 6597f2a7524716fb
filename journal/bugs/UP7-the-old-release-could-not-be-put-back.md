# UP7: the manual said to put the old release back, which by then refused its data folder

**Fixed.**

- **Found by:** an independent test of upgrades.
- **Showed:** one side skipped a release, and the sides refused to link. The old release then ended with "has format 6".
- **Cause:** the first start writes the new format, before any link.
- **Fix:** the manual and status both say to upgrade the other side too. The bug's script tries the old advice, so it can't show this, as it says itself.
- **Cost:** none.
- **Test:** `TestAnUpgradeFromDiskFormat5`, "after one side has skipped a release", follows the new advice. `TestAPeerFromBeforeTheLastReleaseIsRefused` has its words.
