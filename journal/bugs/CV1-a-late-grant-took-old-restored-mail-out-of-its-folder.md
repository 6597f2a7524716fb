# CV1: a lost disk's grant took mail that had been restored long ago out of its shared folder

**Fixed.** Rank 2. It came with [OG14](OG14-a-late-grant-passed-the-shield.md)'s first fix, and was never released.

- **Found by:** [an independent test of the fixes to storage and the merge](../checks/storage-and-merge-fixes-tried.md), on real processes.
- **Showed:** a SETACL that came from a stand-in moved all mail that `undelete --alone` had ever put in that folder to the private one, even for a guest who had long read it.
- **Cause:** such mail names its readers for good, and nothing asked whether the grant's maker had had it.
- **Fix:** a survivor notes how much of its log the lost disk had stored. Only mail that came after that is compared.
- **Test:** `TestALateGrantLeavesMailThatItsMakerKnewToBeBack`.
