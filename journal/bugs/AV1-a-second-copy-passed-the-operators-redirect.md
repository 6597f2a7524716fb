# AV1: a second copy got past the operator's redirect to a quarantine

**Fixed.** No release had it.

- **Found by:** an independent test of the fix of K317, on real processes.
- **Showed:** a sender added `X-Sieve-Redirected-From`, and sent spam twice. The second copy was in INBOX.
- **Cause:** a redirect that had been made before was treated as one that is left out, which keeps the message.
- **Fix:** the operator's redirect is made again. To count it as made, as we first did, lost mail ([EV1](EV1-mail-for-two-who-forward-to-each-other-vanished.md), [EV3](EV3-the-operators-forward-dropped-a-second-alert.md)).
- **Test:** `TestASecondCopyOfForwardedMailPassesNoScriptOfTheOperatorsAndIsKeptForAUser`.
