# SH10: on a linked pair, rival moves are both made if one names the message by its UID from before a promotion

**Open.** Rank 3. No fix has been tried.

- **You see:** A message is in a shared folder, and in another too.
- **When:** Just after a split brain, clients on both sides move it at the same moment.
- **What to do:** Delete one copy.
- **Found by:** [an independent test of shared folders](../checks/shared-folders-and-sieve-under-faults.md).
- **Cause:** `TakeTurn` and `held` (internal/core/protocol/claim.go) compare the UIDs that the clients gave. The claim on the old UID holds back no move by the new one, which then rescues the message from the handoff's tombstone.
- **A lead:** claim by the messages' identities, or resolve the UIDs before claiming and before asking.
- **Test:** its script in test/known, which is expected to fail.
