# SH3: after two retries, both copies of a message counted as the duplicate

**Fixed.**

- **Found by:** an independent reading of the scripts' rules, shown on real processes.
- **Showed:** a message came twice, and both were retried on the other side in the other order. With `if duplicate`, both ended in Trash, or both had `\Deleted`.
- **Cause:** for Trash, [EL4's](EL4-a-linked-pair-dropped-one-aliass-copy.md). For the mark, the merge of two attempts joined their scripts' flags.
- **Fix:** each folder keeps its copy. A script's `\Deleted` is taken off if another attempt at that copy lacks it, on the peer or for another alias.
- **Left:** if clients expunge on both sides before they meet, each deletion wins, and only `undelete` has the mail.
- **Test:** `TestAScriptsDeletedMarkStaysOnlyIfEachAttemptSetsIt`.
