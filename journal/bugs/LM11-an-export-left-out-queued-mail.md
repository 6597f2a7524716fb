# LM11: an export left out mail that waited for the relay, and exited with 0

**Fixed.**

- **Found by:** an independent test of deliveries.
- **Showed:** a bare `redirect` that the relay deferred was in no exported file, and was lost when the pair was switched off.
- **Cause:** an export writes folders, and that mail is in none. Nor is a message on its way to another account.
- **Fix:** the server counts both kinds. The account is then written as incomplete, the exit code is 1, and each later run tries it again. Writing the message to INBOX was rejected: the redirect would still not be sent.
- **Cost:** a waiting vacation reply holds up exit code 0 too. A 1.1.0 server doesn't count. Status still doesn't warn of an old queue; the alert `TwinboxRelayQueue` does.
- **Test:** `TestAnExportIsNotWholeWhileMailWaitsForTheRelay`.
