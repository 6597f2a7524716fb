# OG9: behind a proxy with no PROXY header, POP3 deleted mail that never arrived

**Fixed.** Rank 3. It is what KL5's fix had left.

- **Found by:** [an independent test of the guards](../checks/guards-and-tools-tried.md), on real processes.
- **Showed:** through HAProxy without `send-proxy`, RETR, DELE and QUIT in one write deleted a message of which the client got 6 KB.
- **Cause:** only a connection with that header counted as a proxy's.
- **Fix:** so does one from an address that `pop3.plain_from` names. A proxy that no setting names can't be told from a client.
- **Test:** `TestAHopThatMaySendPlainPasswordsCountsAsAProxy`.
