# S1: one failed read during a recovery lost mail for good

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** after a single EIO, five deliveries were lost, and collection removed their sound segment.
- **Cause:** the scan of the segments and the outbox's reader took any error for damage, and nothing read them again.
- **Fix:** a failed read is repeated, for five seconds in a recovery and a tenth of one otherwise, so a passing error starts no recovery either. Any error but a bad sector's fails the start. A segment that stays unreadable is noted, is neither cut nor collected while any body is lacking, and is read again by collection and by each scrub. A stretch of the outbox that stays unreadable counts as damage ([S3](S3-damaged-outbox.md)).
- **Cost:** up to five seconds for each file with a bad sector. A new key, `U`.
- **Test:** the tests marked `Bug S1`, `TestMailInASegmentThatARecoveryCouldNotReadComesBack`, `TestAReadThatFailsOnceStartsNoRecovery`.
- **Attack:** the witness's read was not repeated. One EIO at a start had it overwritten, so a data folder that wasn't mounted passed for a new machine's. Fixed; a second reader found nothing more. For bodies, see [G4](G4-one-failed-read-of-a-body.md).
