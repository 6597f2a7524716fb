# PR15: after a stranger's guesses, other senders got 454 from Postfix

**Fixed.**

- **Found by:** an independent test with real programs and files.
- **Showed:** 17 of 30 logins with the right password failed, three seconds after the guessing.
- **Cause:** To say "try again" the server hung up. Over TCP, that `smtpd`'s next write succeeded, so it didn't connect again.
- **Fix:** It resets the connection.
- **Cost:** None. A proxy in between may turn the reset into an orderly close.
- **Test:** `TestTryAgainResetsTheConnection`.
