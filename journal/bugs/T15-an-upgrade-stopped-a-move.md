# T15: a move waited for good after the new pair was upgraded in its copy

**Open.**

- **Found by:** an outside tester of the fleet's fixes.
- **Showed:** The account's home on the new pair went from 101206c to this release during `copying`. The move, or its cancel, then said for ever that the account had changed there. It was served on the old pair, and no mail was lost.
  The same was seen once after that home was rebuilt from a peer on 101206c.
- **Cause:** 101206c doesn't mark a move's copy as only a copy, nor note when clients or a late disk change one. So what it leaves looks like the account of an owner that a restored directory has forgotten.
- **Fix:** None was tried beyond reading. To take an unmarked account for a copy would drop such an owner's mail, which is worse than the wait. The message now names this cause too, and [the runbook](../../docs/runbook/grow.md) says to save the copy and use `--discard`.
- **Cost:** Such a move needs the operator.
- **Test:** `TestBugT15...` (`moves`) is expected to fail.
