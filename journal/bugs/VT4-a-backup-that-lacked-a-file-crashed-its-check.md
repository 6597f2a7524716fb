# VT4: a backup that lacked a file crashed its check

**Fixed.** It was in no release.

- **Found by:** an existing test, which was run after another change.
- **Showed:** `twinbox backup --check` panicked where it should have named the missing mail. So would any read of such a body from that backup.
- **Cause:** the code that tells a missing file from a missing volume had moved to a type of its own, which has no store in a backup.
- **Fix:** it is given the store.
- **Test:** `TestLostMailIsNamedUntilItIsRestored`.
