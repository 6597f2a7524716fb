# MV1: a lost disk's RENAME revived mail that both sides had deleted

**Fixed.**

- **Found by:** an independent attack on the new rules for moves and renames, on real processes. No release had it.
- **Showed:** apart, b deleted Old. Side a renamed it to Trash/Old, deleted that, and lost its data folder. The mail came back.
- **Cause:** K280's fix took the RENAME for the lost disk's last word on that mail.
- **Fix:** the other side's own deletion drops the kept fact, or takes the copy. The copy follows later moves too. The simulator's judge fails such a rescue.
- **Test:** `TestALostDisksRenameSavesNoMailThatItHasDeletedToo`, and `TestTheSameStepsEndInTheSameMailboxes` (`sim`).
