# FD7: with `--trust-old-servers`, POP3 deleted mail that had only reached the router

**Gone.**

- **Found by:** an independent test of the router, on real processes.
- **Showed:** a client sent RETR, DELE and QUIT in one go to a pair of 1.2.0, and its connection broke after 4,608 of 100,000 bytes. The message was deleted.
- **Cause:** the router sent receipts only to a server that had proved its key, which 1.2.0 can't do on that port.
- **Fix:** the flag is deleted, with the code for a route to 1.2.0. Every session that is relayed has a proved server, and so has receipts.
- **Test:** `TestAServerThatProvesNothingGetsNoPassword`.
