# S36: a legal hold on one side was reported as on both

**Fixed**, before any release had it.

- **Found by:** [the attack on deleted mail](../checks/attack-deleted-mail.md).
- **Showed:** with the link cut, `account set --legal-hold` said "on both sides", and exited with 0.
- **Cause:** the peer's address was on this host, as with a tunnel, and `admin.peer` was not set. So the command asked one server twice.
- **Fix:** a server that has no link says so, after it has stored the hold.
- **Test:** `TestNoPurgeOrLegalHoldSucceedsOnOneSide`.
