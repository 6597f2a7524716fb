# K178: `admit` on an old snapshot undoes the pair's deletions and flags

**Open.** Rank 2. No fix has been tried.

- **You see:** Deleted mail is back, and flags are gone. `admit` had said that it refuses a machine with such changes, and exited with 0.
- **When:** The pair moved to two new machines by a backup. An old machine booted, it and the present side refused each other, and `admit` was run on the old one.
- **What to do:** Run `admit` only on the side that users have used.
- **Found by:** [a trial of the known faults](../checks/known-faults-tried.md), on real processes.
- **Cause:** by the manual and the journal: what the present side has agreed with its own peer is in no log, so `admit` counts no changes. It is K179's root.
- **A lead:** refuse, unless `--drop-changes` is given, a machine that has been linked with another peer.
- **Test:** its script in test/known, which is expected to fail.
