# CN9: behind HAProxy's port, a stranger's guesses made Postfix refuse other senders

**Fixed.** Rank 3.

- **Found by:** an independent test of logins and connectors.
- **Showed:** As in PR15: 17 of 30 logins with the right password got 454.
- **Cause:** HAProxy passed the server's reset on as an orderly close.
- **Fix:** deploy/haproxy.cfg sets `option nolinger`.
- **Test:** `TestHAProxyPassesOnTheResetThatSaysTryAgain`, with the shipped file and a stand-in for the side.
