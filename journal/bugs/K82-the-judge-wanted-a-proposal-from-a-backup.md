# K82: the judge wanted a forgotten proposal from a backup

**Fixed**, in the simulator. The loss that it saw is within [the first limit](../../docs/promises.md#1-what-only-one-disk-holds), though the server could have avoided it.

- **Found by:** seed 3001026454, in [a run of fresh seeds](../checks/a-million-seeds.md). It fails at 03097b4c too.
- **Showed:** "acknowledged mail is missing". Side b [proposed](../proposals.md) a delivery, and crashed before its sync, so it answered nobody. Side a stored the proposal, and was backed up.
  It then acknowledged the MTA's retry alone, and its disk went back to that backup. After the rebuild neither side had the message.
- **Cause:** an old disk hands over its own lines, and this one had only the peer's. The judge demands any acknowledged message that some disk holds, even if that disk is from before the acknowledgement.
  Without proposals the backup would have lacked the message, and the same mail would have been lost.
- **Fix:** beside a sound peer that lacks it, a message that an old disk has only as a proposal no longer counts as held, if only that side acknowledged it, and after the backup.
  Our first form lacked that condition, and hid a real loss: seed 463 no longer caught an answer that came before its own sync.
- **Not built:** an old disk could adopt its listed proposals before it hands over its log, which would save this message. But they would get new positions, so a backup would bring back mail that was deleted long ago.
  To return them under their first positions might be safe. It would be a new rule in the rebuild, for a backup that falls between a crash and a retry.
- **Test:** `TestABackupOwesNoProposalThatWasAcknowledgedAfterIt`.
