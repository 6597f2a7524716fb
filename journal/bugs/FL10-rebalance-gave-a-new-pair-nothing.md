# FL10: if one pair kept a large domain, `rebalance` gave a new pair nothing

**Fixed.**

- **Found by:** an independent test of fleets.
- **Showed:** It said "0 accounts moved", though another pair had 20 that were free to go.
- **Cause:** The plan went by bare counts, and steps from a pair with nothing to give were dropped afterwards.
- **Fix:** A pair stops being a giver once it has no account left that may move.
- **Test:** `TestBalance`.
