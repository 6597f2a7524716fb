# L7: one `--cancel` left all the mail on the old pair

**Fixed.**

- **Showed:** a move that waited in `freeing` was given up by the first `--cancel`. `account erase` later said that the mail was erased.
- **Cause:** the phase stood for "has been cancelled before", but a move that succeeds has it too.
- **Fix:** the record says whether it has been cancelled. Only a second `--cancel` gives up the removal.
- **Cost:** a new field in the directory's record.
- **Test:** `TestBugL7...` (`moves`).
- **Left:** after a second `--cancel` the directory doesn't remember the copy, so `account erase` doesn't reach it.
