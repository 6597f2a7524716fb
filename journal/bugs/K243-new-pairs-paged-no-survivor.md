# K243: new pairs that waited for their certificates paged `no_survivor`

**Fixed.**

- **Found by:** [making 600 pairs at once](../where-the-time-goes.md).
- **Showed:** pairs that waited for their certificates for longer than the grace paged `no_survivor`.
- **Cause:** sides that have never started counted as dead.
- **Fix:** a pair that has never run, on hosts that are alive, pages `failing`, and `host list` says what it waits for.
- **Test:** `TestANewPairThatCannotStartIsNotSaidToHaveNoSurvivor`.
