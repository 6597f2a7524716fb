# GR1: a machine that is restored from an outage quarantines deleted mail, if its peer no longer keeps that

**Fixed.** For an image that is within `keep_tombstones` of the deletion.

- **Found by:** the guard of plain restores, which failed now and then on a disk that was about 75% full.
- **Showed:** mail that came in the outage, and was deleted afterwards, waited in quarantine.
- **Cause:** [the fix for snapshots](../harmless-verdicts.md) doubts such mail unless a record proves it deleted. Only deleted mail did, and that is gone after `keep_deleted`, or on a full disk.
- **Not built:** to trust a machine that has booted since its image. A snapshot with its memory may be restarted too before it meets its peer.
- **Fix:** [tombstones for a time](../tombstones-for-a-time.md), with the start of the message's hash, which tells it from a second run's namesake.
- **Test:** `TestAnImageFromAnOutageQuarantinesNothingThatWasDeletedSince`.
