# OP7: an MTA's retry doubled a message that had been released from quarantine

**Fixed.**

- **Found by:** an independent check of the promises.
- **Showed:** INBOX had it twice on both sides.
- **Cause:** nothing was left under the delivery's identity.
- **Fix:** [A stand-in](../one-delivery-one-identity.md) is named by a memo, as for BK9.
- **Cost:** as for BK9.
- **Test:** `TestARetryOfMailThatAnOperatorBroughtBackIsOneMessage`.
- **Left:** a release still brings back mail whose retry has been deleted: the quarantine also holds mail that a clone has deleted. After a discard, a retry is new mail.
