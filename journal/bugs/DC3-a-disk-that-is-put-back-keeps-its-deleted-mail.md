# DC3: deleted mail on a disk that is put back stays on that disk, and status says OK

**Open.** Rank 3. No fix has been tried.

- **You see:** After a lost disk, `undelete` lacks some mail that only that disk had.
- **When:** It came and was deleted during an outage. The disk was replaced in the catch-up, and later it or its backup was put back.
- **What to do:** Back that side up once it has caught up.
- **Found by:** an independent test of the quicker catch-up, on real processes. It is older than that.
- **Cause:** by reading: a rebuild has the old disk read its peer's bin (`binDoubted`). The peer reads the old disk's only for a tombstone that is new to it, and it has them all.
- **A lead:** call `OfferAgain` when an old disk with deleted mail ends its rebuild. `offerAll` takes a round trip for each account, so it must be mended first.
- **Test:** `TestADiskThatIsPutBackHandsOverItsDeletedMail`, which is expected to fail.
