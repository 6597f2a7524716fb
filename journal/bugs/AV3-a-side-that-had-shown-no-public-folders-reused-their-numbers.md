# AV3: a side that had shown no public folders showed a new public account under the old one's numbers

**Fixed.** Rank 2. It is what [K203](K203-another-public-account-reuses-uids.md)'s first fix had left.

- **Found by:** [an independent test of the fixes to accounts and shared folders](../checks/account-and-router-fixes-tried.md), on real processes.
- **Showed:** all clients had used a. After a change of `sharing.public`, b showed other mail under their cached UIDs.
- **Cause:** a side noted the public account only when it showed that.
- **Fix:** it also notes each domain's at its start, each minute and at its stop, and settles a change without waiting for a client.
- **Test:** `TestAPublicNameNeverShowsOtherMailUnderOneUIDValidity`.
