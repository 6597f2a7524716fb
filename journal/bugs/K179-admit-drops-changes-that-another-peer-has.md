# K179: `admit --keep-changes` drops the changes that a machine has given to another peer

**Open.** Rank 2. No fix has been tried.

- **You see:** Deleted mail is back, and flags are gone, though `admit --keep-changes` exited with 0.
- **When:** The machine had been linked with some other side b while users made those changes.
- **What to do:** Make the changes again.
- **Found by:** [a trial of the known faults](../checks/known-faults-tried.md), on real processes.
- **Cause:** by the manual and the journal: what it has agreed with that peer is in no log: see [admitting changes](../admitting-changes.md).
- **A lead:** take its tombstones and flags from its records, or refuse unless `--drop-changes` is given.
- **Test:** its script in test/known, which is expected to fail.
