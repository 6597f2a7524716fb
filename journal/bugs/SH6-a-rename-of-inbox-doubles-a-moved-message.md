# SH6: on a linked pair, a RENAME of INBOX doubled a message that was being moved to a shared folder

**Fixed.**

- **Found by:** [an independent test of shared folders](../checks/shared-folders-and-sieve-under-faults.md).
- **Showed:** the message was in the shared folder, and in the renamed INBOX too.
- **Cause:** a RENAME of INBOX moves mail, but did not ask whether the peer had claimed any. That move then rescued the message from the handoff's tombstone.
- **Fix:** both pass `Session.MayMove`. The RENAME waits while the peer holds any claim in INBOX.
- **Test:** `TestARenameOfInboxDoublesNoMessageThatIsGoingToAnotherAccount`.
