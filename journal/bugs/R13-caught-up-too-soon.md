# R13: "caught up" while the backlog's bodies were on one disk

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** both sides logged that they had caught up, and after a cut one could not read a message of the backlog.
- **Cause:** `Whole` compared the count of lacking bodies with a list of new mail that still had some which had come, so the two could agree by chance.
- **Fix:** it prunes that list first.
- **Cost:** none.
- **Test:** `TestAPairHasCaughtUpOnlyOnceTheBacklogsBodiesHaveCrossed`.
- **Attack:** held, with a cut just as a busy account had caught up ([the attack](../checks/attack-leases.md)).
