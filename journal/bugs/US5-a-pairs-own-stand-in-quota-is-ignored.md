# US5: a pair's own `stand_in_quota` is "in force", and its stand-in fills

**Fixed.**

- **Found by:** a provider's work on a fleet, done by the manual, under a real systemd.
- **Showed:** with 1 GiB for the pair, its stand-in was full at the fleet's 2 MiB.
- **Cause:** a stand-in's agent reads only the fleet's settings.
- **Fix:** the key is refused with `--pair`.
- **Test:** `TestASlipInTheSettingsStopsNothing`.
