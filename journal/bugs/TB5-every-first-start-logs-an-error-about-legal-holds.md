# TB5: every first start logs an error about legal holds

**Fixed.** Rank 3. Found by an independent test of de5b2999.

- **Promise:** D65, D62, loosely: it misleads, and harms nothing.
- **Shows:** each new machine, and each first start after an upgrade, logs `ERROR can't read the list of legal holds, and makes it anew: if both sides have been restored, ...`, with `unexpected end of JSON input`.
- **Cause:** `disk.ReadFile` returns nil and no error for a missing file. `Store.Holds` (store/holds.go) expects `fs.ErrNotExist`, and parses the nil.
- **A second false line:** five of six plain new disks beside a sound peer logged `the data is from before an account's legal hold, which has been set again`. It seems that `keepHoldsListed` runs before the account's rebuild, once the side is ready and has no link yet. No harm was seen.
- **1.1.0:** has neither.
- **Fix:** a missing file is an empty list. The second line is left out for an account that has yet to be rebuilt. Its hold is still set at once, as waiting for the rebuild would leave a gap.
- **Test:** `TestAMissingListOfHoldsIsEmptyAndAnEmptyFileIsDamage`. No test shows the second line.
