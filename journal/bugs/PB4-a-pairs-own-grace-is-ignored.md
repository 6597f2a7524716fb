# PB4: a pair's own `grace` is "in force", and ignored

**Fixed.**

- **Found by:** a search of other projects' bug reports for their like, shown on real processes.
- **Showed:** a side with a grace of 24 hours was replaced after the fleet's 6 s. Settings for a pair that doesn't exist were taken too.
- **Cause:** the grace is the life of a host's lease, which all its pairs share.
- **Fix:** both are refused.
- **Test:** `TestASlipInTheSettingsStopsNothing`.
