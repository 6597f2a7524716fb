# OP7: an MTA's retry doubled a message that had been released from quarantine

**Fixed.**

- **Found by:** an independent check of the promises.
- **Showed:** INBOX had it twice on both sides.
- **Cause:** nothing was left under the delivery's identity.
- **Fix:** [A stand-in](../one-delivery-one-identity.md) is named by a memo, as for BK9.
- **Cost:** as for BK9.
- **Test:** `TestARetryOfMailThatAnOperatorBroughtBackIsOneMessage`.

## What was left
Found by [a trial of the known faults](../checks/known-faults-tried.md), on real processes.

- **Showed:** the MTA retried a message that waited in quarantine, and its user deleted that. A release brought it back.
- **Cause:** a release went by no tombstone, as the quarantine also holds mail that a clone has deleted.
- **Fix:** `retryIsDeleted` passes over mail whose identity has a client's tombstone with another date within the retry window. If a clone deletes the retry, the quarantine gets a copy of its own for that, which is released.
- **Not chosen:** any tombstone that is later than the quarantine. A clone that has the first attempt can bring one, and the release would drop the only copy.
- **Left:** a retry in the same second as the first attempt, or one whose tombstone has expired, still comes back. After a discard, a retry is new mail.
- **Test:** `TestAReleasePassesOverMailWhoseRetryItsUserHasDeleted`.
