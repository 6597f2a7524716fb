# DF5: no account could move from a pair with 1.1.0 to an upgraded one

**Fixed.**

- **Found by:** an independent test of the fixes of fleets.
- **Showed:** the move waited, with "gob: type mismatch".
- **Cause:** the answer to a call to settle had become a struct around the parcel that 1.1.0 reads.
- **Fix:** a caller says that it reads the new form, and any other gets the parcel.
- **Cost:** none.
- **Test:** `TestAnAccountMovesFromAndToAPairWithTheLastRelease`.
