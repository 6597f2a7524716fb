# RY2: the two copies of rival moves home share one UIDL

**Fixed.** Found by an independent test under load.

- **Promise:** D23: a UIDL names one message.
- **Shows:** a message is moved from INBOX to a shared folder. While apart, side a moves it back to INBOX, and side b to Trash. That makes two copies, as documented, but both have the old UIDL. If both come to INBOX, POP3 lists them under it.
  Their bytes are the same, and no loss was seen.
- **Cause:** `regainedUIDL`, in internal/core/merge/uidl.go, asks only whether its own side has that UIDL in use.
- **1.1.0:** yes.
- **Fix:** the side that first has both [takes the UIDL from one](../crossed-moves.md#two-copies-with-one-uidl): that which is not in INBOX, if there is one.
- **Cost:** if both were in INBOX, a POP3 client may fetch one of them again.
- **Test:** `facts-other-accounts.txt`, and the simulator's `rivalReturns`.
