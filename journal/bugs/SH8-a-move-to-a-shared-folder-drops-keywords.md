# SH8: a MOVE to another account's folder that has had 512 keywords drops all of the message's

**Open.** Rank 3. No fix has been tried.

- **You see:** A moved message has lost all its keywords.
- **When:** It went to another account's folder that has had 512 keywords, with one more.
- **What to do:** Move such mail to a new folder.
- **Found by:** [an independent test of shared folders](../checks/shared-folders-and-sieve-under-faults.md).
- **Cause:** `Take` (internal/core/merge/handoff.go) calls `spellOrDrop`, which drops every keyword if one doesn't fit. `Welcome` checks the quota before the mail leaves, but not the keywords.
- **A lead:** let moved mail keep its keywords, as it does within an account. Or refuse with `[LIMIT]` in `Welcome`.
- **Test:** its script in test/known, which is expected to fail.
