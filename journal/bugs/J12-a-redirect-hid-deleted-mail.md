# J12: a restore passed over deleted mail whose redirect was still waiting

**Fixed.**

- **Found by:** whoever made [the attack on the commands](../checks/attack-commands.md).
- **Showed:** while the relay deferred a message's redirect, `restore account` said "0 messages restored" and exited with 0, though the user had deleted it.
- **Cause:** a message counts as present if any of the account's has its bytes. A redirect or a vacation reply is such a message, in no folder.
- **Fix:** those don't count.
- **Cost:** a second scan of the account's records for each restore.
- **Test:** `TestMailThatOnlyWaitsForTheRelayIsRestored` (test/sieve).
