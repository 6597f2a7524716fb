# CL9: a MOVE to another account filed its mail in random order, and could skip the owner's quota warning

**Fixed.**

- **Found by:** an independent test of IMAP clients.
- **Showed:** 32 of 90 moves of 300 messages were shuffled, on a healthy pair. In one run 3 of 10 owners got no warning.
- **Cause:** either side's worker often files the handoffs ahead of the command. It took them in the order of their identities, which are hashes, and with no watch on the quota.
- **Fix:** the worker lists all handoffs between two accounts at one moment, and files them in the order in which they were made. Pages of the list wouldn't do: each has a random share of a MOVE.
  It has the same watch as a command. Making it wait for the command was not taken, as that helps neither the peer's worker nor one after a crash.
- **Cost:** the worker reads each handoff once more, and holds about 100 bytes for each between two accounts. A message whose body has yet to reach a side may still be filed there after later ones, or it would hold them all up.
- **Test:** `TestAMoveThatTheWorkersFinishKeepsItsOrderAndIsWeighed`.
