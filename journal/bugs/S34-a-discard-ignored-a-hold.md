# S34: `quarantine discard` destroyed mail under a legal hold

**Fixed**, before any release had it.

- **Found by:** [the attack on deleted mail](../checks/attack-deleted-mail.md).
- **Cause:** quarantined mail is in no folder, so it never reaches the bin.
- **Fix:** the command refuses under a hold. `release` still works.
- **Test:** `TestQuarantinedMailIsNotDiscardedUnderALegalHold`.
