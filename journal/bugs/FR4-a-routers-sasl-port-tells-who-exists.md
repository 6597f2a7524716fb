# FR4: a router's SASL port tells a sender who exists

**Fixed.**

- **Found by:** [an independent test of a healing fleet](../checks/record-of-a-healing-fleet.md).
- **Showed:** the eighth refusal took 2 s for a name that exists, and 1 s for one that doesn't.
- **Cause:** `Relay.pass` answered an unknown name itself, and a real one went through its server's throttle.
- **Fix:** both go to a server, by the proxy's `placeOfLogin`.
- **Left:** by reading, the answer to nginx for an unknown name is still the router's own, after 1 s.
- **Test:** `TestASenderWhomNobodyKnowsIsRefusedByAServer`.
