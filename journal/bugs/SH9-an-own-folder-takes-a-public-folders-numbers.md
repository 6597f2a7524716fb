# SH9: a user's own folder took the name and the numbers of a public folder whose account had been removed

**Fixed.**

- **Found by:** [an independent test of shared folders](../checks/shared-folders-and-sieve-under-faults.md).
- **Showed:** the public account was removed, and a client made Public/News again. It had the old UIDVALIDITY, and UID 1 was another message.
- **Cause:** `ownerIn` took `Public/...` for the user's own name whenever the public account was not there.
- **Fix:** once a side has shown a domain public folders ([K203](K203-another-public-account-reuses-uids.md)), those names stay another's, even with the setting off. Folders that a user has there already stay theirs.
- **Test:** `TestAPublicNameNeverShowsOtherMailUnderOneUIDValidity`.
