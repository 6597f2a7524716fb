# TB4: each purged message leaves a record for good

**Fixed.** Rank 3. Found by an independent test of de5b2999.

- **Promise:** B13: metadata doesn't outgrow the mail.
- **Shows:** 15,000 messages are purged. After the retry window, a rebuilt side with no mail has a backup of 1,425 KiB. With 45,000 it has 4.1 MiB, where 1.1.0 has 38 KiB. That is some 95 bytes a message. A nightly `mail expunge --purge` of Junk grows without end, and every rebuild and backup carries it.
- **Cause:** `Purge` (merge/undelete.go) writes a `PurgedBody` note for each body. `PutNote` lets only memos lapse. The note is the purged message's hash, which also stays until the account is erased or moved.
- **1.1.0:** holds. This is a regression, and no page names the cost.
- **Fix:** a note lapses after `keep_deleted` and a retry window, once the peer has it. The account keeps one stamp for all that have, so [an older disk still brings none back](../deleted-mail-on-both-disks.md#purges-that-have-lapsed).
- **Cost:** such a disk also drops its other deleted mail from before that purge, but for deletions that never crossed. A side with 1.1.0 keeps the notes that it stores for good.
- **Tests:** `TestPurgesLapseAndAnOlderDiskStillBringsNoneBack`, `TestALapsedPurgeTakesNoDeletedMailThatOnlyAnOldDiskCanHave`, `TestAPurgeDoesNotLapseBeforeThePeerHasIt`.
