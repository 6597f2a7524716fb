# DC3: deleted mail on a disk that was put back stayed on that disk, and status said OK

**Fixed.** Rank 3.

- **Found by:** an independent test of the quicker catch-up, on real processes. It is older than that.
- **Showed:** mail came and was deleted in an outage, and that disk was replaced in the catch-up. When it was put back, only it had that mail.
- **Cause:** a peer reads an old disk's bin only for a tombstone that is new to it, and it had them all.
- **Fix:** a disk that is found old, and has deleted mail, offers its peer every bin once it is safe. The offers go 32 at a time, where each took a round trip.
- **Cost:** after such a rebuild each side reads the other's bins once.
- **Test:** `TestADiskThatIsPutBackHandsOverItsDeletedMail`.
- **A race in that fix:** the test failed 21 of 150 runs on two busy cores. The bins' totals are counted after the start, so a disk could be seen old and empty, and never offer. It now looks until its rebuild has ended, and 150 of 150 runs passed there. By reading, `loadOffered` trusts those totals too early as well.
