# MW6: with the directory away, a new disk said that its machine had no seat

**Fixed.** The record was in no release.

- **Found by:** an independent test of what status says when a replacement has to wait for etcd.
- **Showed:** "the pair's record in the directory does not name this machine", with a pointer to `twinbox pair vacate`. It did name it, and all that was needed was to wait for etcd.
- **Cause:** an empty disk keeps only its witness's term, and that passed for a record with other machines in it.
- **Fix:** it is a record that has yet to be read. Both sides now say that a new machine or disk links only while the directory answers.
- **Test:** `TestANewDiskSaysThatItWaitsForTheDirectory`.
