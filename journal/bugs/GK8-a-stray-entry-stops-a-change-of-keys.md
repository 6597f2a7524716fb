# GK8: a stray entry under a pair's keys stops `rotate-keys`

**Fixed.**

- **Found by:** an independent check of the guards, on real processes.
- **Showed:** the stolen key stayed good.
- **Cause:** `PublicKeys` took every entry there but the record.
- **Fix:** it reads only those of the two sides.
- **Test:** `TestAPairsCertificateEndsWithItsKeyAndWithThePair`.
