# F13: a side that had just started answered 550 for an account that its peer knew

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** 550 for about 100 ms after a start.
- **Cause:** As [K7](K7-bounce-while-apart.md), before the first try at a link.
- **Fix:** That of K7. A lookup of an unknown name also gives the first link its second, so that it seldom has to defer.
- **Cost:** Unknown names wait up to 1 s after a start.
- **Test:** `TestASideThatHasJustStartedBouncesNoNameThatItsPeerKnows`.
- **Attack:** Held, with real processes; see [the check](../checks/attack-names.md#with-real-processes).
