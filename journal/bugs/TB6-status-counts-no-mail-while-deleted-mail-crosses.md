# TB6: while deleted mail crosses, `restore account` refuses, and status counts no mail on one disk

**Fixed.** Rank 3. Found by an independent test of de5b2999.

- **Promise:** D36: status counts mail on one disk, and is critical after 60 s. restore.md refuses only because mail "that has yet to cross would look deleted".
- **Shows:** b gets a new disk behind 3 Mbit/s. The live mail crosses at once, and 39 MiB of deleted mail follow. After 80 s status has only `WARNING: some mail may not be on both disks yet`. Its rows say `not on the peer yet: nothing` and `on this disk only: no mail`, and give no progress. b's row of deleted mail says `none`. `restore account` refuses all that time.
- **Size:** 14 days of a pair's deleted mail make that a long time after each new disk.
- **Cause:** `judgeSafety` (replica/exposure.go) makes the pair unsafe for `binIsLate`, and nothing counts that mail. `inStep` (cmd/twinbox) takes the state for a catch-up of live mail.
- **1.1.0:** says OK, and restores (`--old`).
- **Fix:** status says when only deleted mail is left, in its warning and in `only_deleted_left`. `restore account` then goes ahead. Backups, exports and holds still take the pair for behind, as they cover deleted mail.
- **The count:** the rows of mail on one disk show by how much the two sides' deleted mail differs. An exact count would have the peer read every bin first.
- **After 60 s** of that, status is critical if the peer keeps more. Without that condition, two large sides that only compare their bins after a restart would be too. The metrics have the time, as `deleted_for_seconds`.
- **Cost:** the count is an estimate, as it is while bodies cross, and can be too low. It moves only for each 1,024 messages or account.
- **Tests:** `TestStatusSaysWhenOnlyDeletedMailHasYetToCross`, `TestDeletedMailOnOneDiskIsCriticalAfterAMinute`.
