# FH12: a silent site is replaced if one of its hosts had been stopped

**Fixed.**

- **Found by:** an independent reading of the healer, shown on real processes.
- **Showed:** side a was replaced into the other site, and `site_silent` never paged.
- **Cause:** a stopped host counted as one that was there.
- **Fix:** one that is stopped and away is no sign that its site is there.
- **Test:** `TestASiteIsSilentThoughOneOfItsHostsWasStopped`.
