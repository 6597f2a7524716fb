# MR6: A retry doubles a message that was given up and then restored

**Open.** Rank 2, as BK9. Found by an independent test of the changed merge and rebuild, at 083610a4.

- **Promise:** B3, D4. It takes several faults.
- **Shows:** a body is lost on both disks. The operator runs `loss acknowledge`, and then `restore account`, as that command's own text suggests. The MTA retries within the window, and INBOX has the message twice. Without `loss acknowledge` it has one.
- **Cause:** LM1's fix. `Delivered` (merge/deliver.go) passes over a tombstone that is `GivenUp`, though a restore has since brought that message back under another identity.
- **1.1.0:** has one message. The bug is new.
- **Idea:** let `GivenUp` be false once the message has been restored, by a mark on its tombstone. Mend it with BK9, where a restored message also fails to stand for its delivery.
