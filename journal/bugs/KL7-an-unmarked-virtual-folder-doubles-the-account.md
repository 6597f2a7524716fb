# KL7: an unmarked virtual folder doubles an account

**Open.** Rank 3. No fix has been tried.

- **You see:** An imported account has its mail twice, and may be over its quota.
- **When:** The source has a virtual folder with no special use.
- **What to do:** Turn those off at the source, or delete the folder here.
- **Found by:** a trial of the journal's suspected bugs on real processes.
- **Cause:** the import knows a virtual folder only by its marks. It is what UP4 left.
- **A lead:** in internal/ops/imapimport/virtual.go, name any folder under a second personal namespace whose mail is all in others.
- **Test:** its script in test/known, which is expected to fail.
