# MW8: in a fleet, a former machine could be wiped while it ran on an older data folder

**Fixed.** `may_wipe` was in no release.

- **Found by:** an independent reading of what the directory's witness does to a former machine.
- **Showed:** it said that it may be wiped, though its latest folder had never been looked at. Changes that it had acknowledged alone did keep it, but not bodies or deleted mail that the pair lacks.
- **Cause:** the receipt went by the witness's finding. A second witness that knows of a later disk overrules that, and the successor's always is one.
- **Fix:** it goes by the witness's runs too: any since the folder's last meeting that the folder lacks.
- **Test:** `TestAFleetsMachineIsKeptOnlyOnAnOlderDataFolder`.
