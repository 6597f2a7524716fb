# KL1: deleted mail expired while its legal hold lay in a stand-in

**Fixed.**

- **Found by:** a review of the design, shown on real processes.
- **Showed:** all five messages were gone when the hold arrived.
- **Cause:** expiry never asked about stand-ins.
- **Fix:** expiry and autoexpunge ask [the guard](../unread-changes.md).
- **Cost:** deleted mail gives way at a full disk meanwhile, and not at 75%.
- **Test:** `TestNothingExpiresOrIsErasedWhileItsHoldLiesUnread`.
