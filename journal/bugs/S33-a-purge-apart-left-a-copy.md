# S33: a purge while apart left a copy on the peer

**Fixed**, before any release had it.

- **Found by:** [the attack on deleted mail](../checks/attack-deleted-mail.md).
- **Showed:** `mail expunge --purge --apart` exited with 0. When the peer was back, undelete returned a copy that had been deleted earlier.
- **Cause:** only a call drops the peer's earlier copies, and its failure was ignored.
- **Fix:** a purge needs the link, or `declare-gone` or `resume`, as `account erase` does. Our first try refused always, which broke the runbook's "mix two people's mail".
- **Test:** `TestNoPurgeOrLegalHoldSucceedsOnOneSide`, `TestANewMachineThatWasResumedPurgesAlone`.
