# OG1: `undelete` showed a guest the mail that a script had discarded

**Fixed.** Rank 1. 1.3.0 has it too.

- **Found by:** [an independent test of the guards](../checks/guards-and-tools-tried.md), on real processes.
- **Showed:** INBOX was shared, and a script discarded a message. `undelete` put that in INBOX, where the guest read it.
- **Cause:** such mail is kept as if it had been deleted from INBOX, so each older grant passed for one that had been in force.
- **Fix:** mail that was deleted in the step in which it came has had no readers. That needs no mark, so it also holds for the records of 1.3.0.
- **Cost:** if the account's clock is ahead of the time of day, other mail of a shared folder goes to the private one too.
- **Test:** `TestMailThatAScriptHasDiscardedIsPutBackWhereNoGuestReadsIt`.
