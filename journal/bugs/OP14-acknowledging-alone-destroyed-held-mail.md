# OP14: `loss acknowledge --alone` destroyed the peer's sound copy of held mail

**Fixed.**

- **Found by:** an independent test of the operator's commands.
- **Showed:** the peer came back with the message, deleted it, and kept nothing.
- **Cause:** a tombstone for unreadable mail never went to the bin.
- **Fix:** a side that has the body keeps it as deleted mail, so `undelete` mends the slip. Under a hold it then reaches both disks.
- **Cost:** none.
- **Test:** `TestASoundCopyOfMailThatThePeerHasGivenUpIsKept`.
