# L7: one `--cancel` left all the mail on the old pair

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** a move that waited in `freeing` was given up by the first `--cancel`. `account erase` later said that the mail was erased.
- **Cause:** the phase stood for "has been cancelled before", but a move that succeeds has it too.
- **Fix:** the record says whether it has been cancelled. Only a second `--cancel` gives up the removal.
- **Cost:** a new field in the directory's record.
- **Test:** the tests marked `Bug L7` (`moves`).
- **Attack:** after a second `--cancel`, or `--assume`, `account erase` still missed the old copy. The account's record now lists such pairs, and each gets a record of the removal.
  The command waits for them all (`TestAnErasureReaches...`). That adds fields to both records. A copy that an earlier build left is not listed.
