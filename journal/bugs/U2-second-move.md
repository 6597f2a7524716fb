# U2: a MOVE between accounts said OK, and filed nothing

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** after a lost disk had left a message in both folders, and the spare was deleted, moving it again lost it.
- **Cause:** the new message's identity follows from the old one's, and any record of it passed for the same move.
- **Fix:** that record counts only while its message is in the folder and unmarked. Otherwise the MOVE takes a new identity, even if the first handoff is still waiting.
- **Cost:** if both sides make the same MOVE, and the first copy is moved on before the second is made, there were two, until [LK1](LK1-one-move-on-both-sides-makes-two-copies.md).
- **Test:** the tests marked `Bug U2` (`stories`, `merge`).
- **Attack:** nothing was found, by reading and by repeating its tests; see [the check](../checks/attack-clients.md).
