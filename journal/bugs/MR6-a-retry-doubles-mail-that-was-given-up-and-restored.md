# MR6: A retry doubles a message that was given up and then restored

**Partly fixed.** What is left has rank 2. Found by an independent test of the changed merge and rebuild, at 083610a4.

- **You see:** INBOX has a message twice.
- **When:** Its body was lost on both disks, and given up. While the sides were apart, one restored it with `--alone`, and the other took the MTA's retry.
- **What to do:** Delete one copy.
- **Promise:** B3, D4. It takes several faults.
- **Shows:** a body is lost on both disks. The operator runs `loss acknowledge`, and then `restore account`, as that command's own text suggests. The MTA retries within the window, and INBOX has the message twice. Without `loss acknowledge` it has one.
- **Cause:** LM1's fix. `Delivered` (merge/deliver.go) passes over a tombstone that is `GivenUp`, though a restore has since brought that message back under another identity.
- **1.1.0:** has one message. The bug is new.
- **Fix:** a restore leaves the memo of [a stand-in](../one-delivery-one-identity.md) for mail that was given up, too.
- **Left:** a peer that has the loss, and not yet the restore, still files the retry beside it.
- **Test:** `TestARetryOfMailThatWasGivenUpAndRestoredIsOneMessage` (`merge`).
- **Still open:** a retry doubles mail that the other side has restored, as [a trial of the known faults](../checks/known-faults-tried.md) has shown. The cause, by the manual and the journal: the restore's memo reaches the peer only after that has filed the retry. A lead: drop the restored copy at the meeting, as for an original that turns up later. Its script in test/known is expected to fail.
