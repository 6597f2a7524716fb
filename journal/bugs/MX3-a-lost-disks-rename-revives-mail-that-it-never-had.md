# MX3: after a lost disk, a RENAME revives mail that its side never had

**Open.** Rank 3. No fix has been tried.

- **You see:** A deleted message is back, in a renamed folder.
- **When:** Apart, one side renamed a folder that the other added to and deleted, and then lost its disk.
- **What to do:** Delete it again.
- **Found by:** an independent test of the fixes to the merge.
- **Cause:** `buryWithFolder` keeps an escape for every message, and `rescueRenamed` (merge/rescue.go) acts on each. K280's fix brought it.
- **A lead:** pass over a message that was made here, and that the lost disk had not stored.
- **Test:** its script in test/known, which is expected to fail.
