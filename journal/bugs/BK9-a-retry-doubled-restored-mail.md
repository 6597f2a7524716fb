# BK9: an MTA's retry doubled a message that had been restored

**Fixed.**

- **Found by:** an independent check of the promises.
- **Showed:** `restore account` brought back mail of a lost side, whose 250 the MTA had missed. The retry made a second.
- **Cause:** nothing was left under the delivery's identity.
- **Fix:** [A stand-in](../one-delivery-one-identity.md) is named by a memo until the first attempt's window ends. If a side that hadn't heard takes the retry, the stand-in is dropped.
- **Cost:** one more lookup for a delivery to an account that has had such mail.
- **Test:** `TestARetryOfMailThatAnOperatorBroughtBackIsOneMessage`.
