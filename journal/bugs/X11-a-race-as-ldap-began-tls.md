# X11: a question to LDAP that timed out just as TLS began was a data race

**Fixed.**

- **Found by:** CI, on a busy machine.
- **Showed:** the race detector failed [X9](X9-old-ldap-password.md)'s test. No wrong answer was seen, but such a race can crash the server.
- **Cause:** we ended a question by closing the library's connection, which `StartTLS` replaces without a lock.
- **Fix:** with `start_tls` we dial ourselves, and close the socket.
- **Cost:** none.
- **Test:** `TestAQuestionMayEndJustAsTLSBegins` (`userdb`), with the race detector.
