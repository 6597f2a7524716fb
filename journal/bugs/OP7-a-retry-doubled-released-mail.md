# OP7: an MTA's retry doubled a message that had been released from quarantine

**Partly fixed.** What is left has rank 2.

- **You see:** A message that its user has deleted is back.
- **When:** It waited in quarantine, the MTA delivered it again, and the user deleted that. Then the operator released it.
- **What to do:** Release with `--into`, or delete it again.
- **Found by:** an independent check of the promises.
- **Showed:** INBOX had it twice on both sides.
- **Cause:** nothing was left under the delivery's identity.
- **Fix:** [A stand-in](../one-delivery-one-identity.md) is named by a memo, as for BK9.
- **Cost:** as for BK9.
- **Test:** `TestARetryOfMailThatAnOperatorBroughtBackIsOneMessage`.
- **Left:** a release still brings back mail whose retry has been deleted: the quarantine also holds mail that a clone has deleted. After a discard, a retry is new mail.
- **Still open:** a release from quarantine brings back mail whose retry was deleted, as [a trial of the known faults](../checks/known-faults-tried.md) has shown. The cause, by the manual and the journal: a release doesn't go by tombstones, as the quarantine also holds mail that a clone has deleted. A lead: pass over a message whose tombstone is later than its quarantine. Its script in test/known is expected to fail.
