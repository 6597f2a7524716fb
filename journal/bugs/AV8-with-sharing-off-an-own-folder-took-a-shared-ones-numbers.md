# AV8: with sharing off, a user's own folder took a shared folder's name and numbers

**Fixed.** Rank 3.

- **Found by:** [an independent test of the fixes to accounts and shared folders](../checks/account-and-router-fixes-tried.md), on real processes.
- **Showed:** with `between = "none"`, a client made `Shared/ann@example.org/News` again, and UID 1 was another message.
- **Cause:** such names were the user's own whenever sharing was off.
- **Fix:** they are another's whatever the setting. Folders that a user has there already stay theirs.
- **Test:** `TestAPublicNameNeverShowsOtherMailUnderOneUIDValidity`.
