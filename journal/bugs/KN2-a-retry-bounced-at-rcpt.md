# KN2: with `at_rcpt` and 552, the retry of a message that had arrived bounced

**Fixed.**

- **Found by:** an independent test of the known limits.
- **Showed:** A message took over half of the quota, and its retry got 552 at RCPT.
- **Cause:** Only its bytes tell a retry.
- **Fix:** RCPT bounces only what is larger than the account's whole quota. Any other 552 comes after the message.
- **Cost:** Such a message crosses LMTP. With 452 a retry is still deferred until there is room.
- **Test:** `TestARetryDoesNotBounceAtRcpt`.
