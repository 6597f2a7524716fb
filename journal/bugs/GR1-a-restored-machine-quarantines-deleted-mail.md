# GR1: a machine that is restored from an outage quarantines deleted mail, if its peer no longer keeps that

**Open.** Rank 3. Found by the guard of plain restores, which failed now and then on a disk that was about 75% full.

- **Shows:** mail that came in the outage, and was deleted afterwards, waits in quarantine. Status warns until an operator discards it. No user sees it.
- **Cause:** [the fix for snapshots](../harmless-verdicts.md) doubts such mail unless the peer's deleted mail proves it deleted. That proof is gone after `keep_deleted`, or on a full disk.
- **1.1.0** ends with status OK, but loses a snapshot's acknowledged mail, which is worse.
- **Considered, and not built:** to trust a machine that has booted since its image. A snapshot with its memory may be restarted too before it meets its peer, and its acknowledged mail would then be lost with status OK.
  The two disks differ only in which messages their lines made. So the peer would need a record of every deleted message for good, though it promises to forget those.
