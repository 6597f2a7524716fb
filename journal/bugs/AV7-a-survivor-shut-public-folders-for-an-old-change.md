# AV7: a survivor shut the public folders for a change of account that was long done

**Fixed.** Rank 3. It was never released.

- **Found by:** [an independent test of the fixes to accounts and shared folders](../checks/account-and-router-fixes-tried.md), on real processes.
- **Showed:** after `declare-gone` they got `NO [UNAVAILABLE]`, and new UIDVALIDITYs once more after the rebuild.
- **Cause:** that side had not been asked since the change, and compared with the former account's counter after its jump.
- **Fix:** [AV3](AV3-a-side-that-had-shown-no-public-folders-reused-their-numbers.md)'s: each side settles the change as soon as it is linked.
- **Test:** none of its own. Its script holds, and AV3's test covers the cause.
