# R2: after one burst in a busy folder, all mail was acknowledged from one disk

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** once over 1,024 new messages of an account lacked their bodies at once, the peer counted as behind for as long as that folder stayed busy, so no delivery waited for its disk.
- **Cause:** the note of the overflow was cleared only when no body at all was lacking, and no later arrival was tracked until then.
- **Fix:** arrivals are tracked whenever there is room, and the overflow ends once only those are lacking. Until then the side confirms no further than the first change that didn't fit.
- **Cost:** none. If the account also has a backlog of bodies, the overflow lasts until that has crossed.
- **Test:** `TestAPeerThatHasCaughtUpWithABurstIsWaitedForAgain`.
- **Attack:** held, with a reset, a restart, deletions or a lost body in the overflow ([the attack](../checks/attack-leases.md)).
