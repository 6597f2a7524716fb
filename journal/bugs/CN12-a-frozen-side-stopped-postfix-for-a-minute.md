# CN12: behind HAProxy, a frozen side stopped Postfix for a minute

**Partly fixed.** Rank 2. The sender who comes in that moment still fails, and others wait for up to 2 s.

- **Found by:** an independent test of logins and connectors.
- **Showed:** A new `smtpd` got no greeting and gave up, and Postfix started no other for 60 s.
- **Cause:** The frozen side's kernel accepts the connection, so HAProxy doesn't turn to the other.
- **Fix:** deploy/postfix-submission.cf sets `service_throttle_time = 2s`.
- **Test:** Only the finder's script, with Postfix and HAProxy.
