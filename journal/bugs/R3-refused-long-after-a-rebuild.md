# R3: long after a rebuild had ended, the survivor refused a busy account

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** an account whose mail had had no gap since a rebuild was refused once the peer died, until it was back or an operator ran `resume`.
- **Cause:** the refill ended only when no body was lacking, and that counted new mail on its way.
- **Fix:** it ends when only new mail's bodies are lacking. For bodies that had come but were not crossed off, see [U7](U7-half-rebuilt-side.md).
- **Cost:** none.
- **Test:** `TestASideServesABusyAccountAloneOnceItsRebuildIsOver`.
- **Attack:** held, with a cut just as a busy account had caught up ([the attack](../checks/attack-leases.md)).
