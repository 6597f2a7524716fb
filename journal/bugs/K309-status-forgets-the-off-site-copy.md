# K309: status forgets the off-site copy once both disks have been replaced

**Fixed.**

- **Found by:** a reading of status and the runbook, shown on real processes.
- **Showed:** the follower had been dead for 80 s, and status said OK.
- **Cause:** that of [US1](US1-the-off-site-copy-stops-when-both-sides-move.md).
- **Fix:** a new disk hears from its peer that the pair is followed. `backup --unfollow` is stored, so that a side doesn't hear it again from a peer that has yet to be told.
- **Test:** `TestTheOffSiteCopyFollowsAPairAndIsNotForgotten`.
