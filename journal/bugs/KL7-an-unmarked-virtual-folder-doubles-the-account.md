# KL7: an unmarked virtual folder doubled an account

**Fixed.** It is what [UP4](UP4-virtual-folders-doubled-the-mail.md) had left.

- **Found by:** a trial of the journal's suspected bugs on real processes.
- **Showed:** Search/Everything was imported, the account was over its quota, and its mail got 452.
- **Cause:** the import knew a virtual folder only by its special use, or by the prefix `virtual`.
- **Fix:** it asks each folder of a second personal namespace where its first message really is, which Dovecot can say. The rest of the rule is as before.
- **Cost:** two commands to the source for each such folder, at each run.
- **Test:** `TestAFolderIsVirtualByWhatItShowsAndNotByItsMarks`.
