# FH9: `side move --to` doesn't take a failing seed elsewhere

**Fixed.**

- **Found by:** an independent reading of the healer, shown on real processes.
- **Showed:** the pair stayed on one copy.
- **Cause:** a healing kept its seed, whatever the wish.
- **Fix:** a failing seed that is not on the wanted host is given up.
- **Test:** `TestAMoveTakesAFailingSeedElsewhere`.
