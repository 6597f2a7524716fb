# K82: a rebuild dropped mail that a backup held only as a proposal

**Fixed.**

- **Found by:** seeds 3001026454 and 3300158489, in [a million seeds](../checks/a-million-seeds.md).
- **Showed:** side b [proposed](../proposals.md) a delivery, and crashed before its sync. Side a stored the proposal, was backed up, acknowledged the retry alone, and went back to that backup. After the rebuild neither had the message.
- **Cause:** an old disk handed over its own lines, and this one had only the peer's.
- **Wrong turn:** we first excused it in the judge. The second seed showed the same loss outside that excuse. Adopting the proposals would give them new positions, and so revive deleted mail.
- **Fix:** an old disk returns its proposals under their first positions. The excuse is gone.
- **Test:** `TestABackupOwesNoProposalThatWasAcknowledgedAfterIt`.
