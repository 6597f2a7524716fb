# FR4: a router's SASL port tells a sender who exists

**Open.** Rank 3. No fix has been tried.

- **You see:** A guesser can tell which names exist, by how long refusals take.
- **When:** Postfix asks a router for passwords.
- **What to do:** Ban guessers with fail2ban.
- **Found by:** [an independent test of a healing fleet](../checks/record-of-a-healing-fleet.md).
- **Cause:** `Relay.pass` (frontend/postfix/relay.go) answers an unknown name itself, always after `FailureDelay`. A real name goes to its server, whose throttle makes that longer after five failures.
- **A lead:** send unknown names to `Atlas.Decoy`, as the proxy does.
- **Test:** its script in test/known, which is expected to fail.
