# DA2: in a fleet's upgrade, an alias was tied to its old mailbox for good

**Fixed.** Rank 1. The fix for CN1 had brought it.

- **Found by:** an independent test of the fixes to accounts.
- **Showed:** After 1.1.0 had written a mailbox's record, its indirect alias no longer followed the database.
- **Cause:** 1.1.0 kept the alias and dropped its mark, so it passed for the operator's.
- **Fix:** Such aliases have a field of their own in the directory too.
- **Cost:** A server with 1.1.0 defers their mail.
- **Test:** `TestTheLastReleaseSeesNoIndirectAlias`.
