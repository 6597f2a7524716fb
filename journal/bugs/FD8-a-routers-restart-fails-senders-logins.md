# FD8: replacing a router fails one sender's login for each running smtpd

**Fixed.**

- **Found by:** an independent test with clients and connectors.
- **Showed:** a second after a router was replaced, five of five senders got 454.
- **Cause:** Postfix's standing connections were closed in an orderly way, which it notices only after its next write. Logins that were under way were cut.
- **Fix:** a router or a server that stops finishes those, for up to 5 s, and resets each connection once it is idle.
- **Test:** `TestAStopFinishesALoginAndResetsTheConnections`.
