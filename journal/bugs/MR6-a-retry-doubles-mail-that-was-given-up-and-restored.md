# MR6: A retry doubles a message that was given up and then restored

**Fixed.** Found by an independent test of the changed merge and rebuild, at 083610a4.

- **Promise:** B3, D4. It takes several faults.
- **Shows:** a body is lost on both disks. The operator runs `loss acknowledge`, and then `restore account`, as that command's own text suggests. The MTA retries within the window, and INBOX has the message twice. Without `loss acknowledge` it has one.
- **Cause:** LM1's fix. `Delivered` (merge/deliver.go) passes over a tombstone that is `GivenUp`, though a restore has since brought that message back under another identity.
- **1.1.0:** has one message. The bug is new.
- **Fix:** a restore leaves the memo of [a stand-in](../one-delivery-one-identity.md) for mail that was given up, too.
- **Left:** a peer that has the loss, and not yet the restore, still files the retry beside it.
- **Test:** `TestARetryOfMailThatWasGivenUpAndRestoredIsOneMessage` (`merge`).
