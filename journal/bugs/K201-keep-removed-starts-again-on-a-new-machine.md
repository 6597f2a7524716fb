# K201: in a fleet, `keep_removed` starts again on a new machine

**Open.** Rank 2. No fix has been tried.

- **You see:** A removed account's mail is still there, and can be restored, after `keep_removed`.
- **When:** A side's machine was replaced meanwhile. A pair outside a fleet erased it in time.
- **What to do:** Use `account erase` for mail that must go by a date.
- **Found by:** [a trial of the known faults](../checks/known-faults-tried.md), on real processes.
- **Cause:** by the manual and the journal: the time at which a side first saw the removal is in its `<witness>.share`, and both sides must find it due.
- **A lead:** let a new machine take that time from its peer.
- **Test:** its script in test/known, which is expected to fail.
