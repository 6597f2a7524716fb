# PV4: a mark in or after a crypt string stopped the password, and not the app password

**Fixed.** Rank 3.

- **Found by:** an independent test of the fix for [K291](K291-a-spoilt-hash-locked-only-the-password.md), with OpenLDAP.
- **Cause:** the library checks neither the length nor the alphabet of a key. After PBKDF2 and SCRAM, we passed over a mark ourselves.
- **Fix:** all of those are damaged hashes.
- **Test:** `TestASpoiltHashLetsNoAppPasswordIn`.
