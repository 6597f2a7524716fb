# GK10: a pair whose name begins with a dot is accepted, and never starts

**Fixed.**

- **Found by:** an independent check of the guards, on real processes.
- **Showed:** it stayed "catching up", with no page.
- **Cause:** agents refuse such a folder's name, and `pair add` didn't.
- **Fix:** it does.
- **Test:** `TestAPairsCertificateEndsWithItsKeyAndWithThePair`.
