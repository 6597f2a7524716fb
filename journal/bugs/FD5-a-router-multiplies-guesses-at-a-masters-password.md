# FD5: a router multiplies the guesses at a master's password by the number of sides

**Fixed.**

- **Found by:** an independent test with clients and connectors.
- **Showed:** through one router, 136 guesses at a master's password were judged in 20 s, as `ACCOUNT*admin` with accounts on three pairs. The limit is about 25.
- **Cause:** each server has its own throttle, and the router chooses the server by the part before the `*`. The router counted no failures.
- **Fix:** the router runs the servers' own throttle (`auth.Guesses`) around each password that it passes on, by IMAP, POP3, ManageSieve and SASL alike. A client that hangs up before the verdict counts as wrong.
- **Cost:** the limits count for the whole fleet, so a busy webmail address may need the router's `--max-address-failures`.
- **Left:** each router counts for itself. nginx logs in by itself, so no router sees those verdicts.
- **Test:** `TestARouterCountsGuessesAtAMasterOverAllPairs`.
