# FD2: with the shipped Postfix lines, mail bounced once a dead side's name was gone from DNS

**Fixed.** An installation needs the new line.

- **Found by:** an independent test of the router, with a real Postfix.
- **Showed:** side a answered 452, Postfix went on to b's name, and logged `dsn=5.4.4, status=bounced`. A plain restart of a did the same.
- **Cause:** Postfix goes by the last host that it has tried, and takes an unknown name for a permanent error.
- **Fix:** deploy/postfix-main.cf has an `lmtp_delivery_status_filter` that makes 5.4.4 a 4.4.4. Its test showed that another failure of the lookup is a 5.3.0, so the filter takes all of those. It serves a lone pair and a fleet alike.
- **Not done:** the router could leave out a name that doesn't resolve. But it resolves on its own machine, a name can go between its answer and the delivery, and a lone pair has no router.
- **Test:** `TestMailWaitsIfASidesNameIsGone`.
