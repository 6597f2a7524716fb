# N5: F14 and F3 each had a sibling in aliases

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** `anne+sales@x`, an alias of Carl's, was filed with Anne. An alias that the database had lately lost got 550 at the wrong pair. (N5's account that is too large to move is another matter, and not dealt with here.)
- **Cause:** Those of [F14](F14-plus-in-a-name.md) and [F3](F3-aliases-in-a-fleet.md).
- **Fix:** Theirs, which treat an alias as its account's name.
- **Cost:** As theirs.
- **Test:** `TestAnotherPairsAddressComesBeforeADetail`, `TestAnAliasThatADatabaseHasLostIsDeferredOnEveryPair`, `TestAnAliasOrAMissingLineComesBeforeAnothersDetail`.
- **Attack:** Held, on reading. The tests fail with the fix taken out.
