# SH4: after one message for two aliases, the second alias's vacation reply was not sent

**Fixed.**

- **Found by:** an independent reading of the scripts' rules, shown on real processes.
- **Showed:** each alias had a reply of its own. Only the first went, and the second counted as sent for a week.
- **Cause:** all of a delivery's replies had one identity, so the second passed for a retry.
- **Fix:** a reply's identity derives from its memo's name too, which has its handle.
- **Test:** `TestEachAliasSendsItsOwnReply`.
