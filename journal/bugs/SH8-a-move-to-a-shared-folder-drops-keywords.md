# SH8: a MOVE to another account's folder that had had 512 keywords dropped all of the message's

**Fixed.**

- **Found by:** [an independent test of shared folders](../checks/shared-folders-and-sieve-under-faults.md).
- **Showed:** the MOVE got OK, and the message had none of its keywords, even those that the folder knew.
- **Cause:** `Welcome` checked the quota before the mail left, but not the keywords. `Take` can refuse nothing, and dropped them all.
- **Fix:** the MOVE gets `NO [LIMIT]`, as a COPY does. Mail that can't be refused, such as a script's, loses only the keywords that are new to the folder.
- **Test:** `TestAMoveToAnotherAccountsFolderThatHasNoRoomForAKeywordIsRefused`.
