# RY2: the two copies of rival moves home share one UIDL

**Open.** Rank 3. Found by an independent test under load. No fix was built.

- **Promise:** D23: a UIDL names one message.
- **Shows:** a message is moved from INBOX to a shared folder. While apart, side a moves it back to INBOX, and side b to Trash. That makes two copies, as documented, but both have the old UIDL. If both come to INBOX, POP3 lists them under it.
  Their bytes are the same, and no loss was seen.
- **Cause:** `regainedUIDL`, in internal/core/merge/uidl.go, asks only whether its own side has that UIDL in use.
- **1.1.0:** yes.
- **Ideas:** the merge could give one copy a new UIDL, but a client may have seen the old one. Or a side that is alone could give the old one back only in INBOX, but any other return in an outage would then be downloaded again. Each breaks D23 in another way.
