# K183: the off-site copy takes no mail from an old side whose peer is down

**Open.** Rank 2. No fix has been tried.

- **You see:** Mail that is on one disk only is missing from the off-site copy.
- **When:** A side starts on an old disk and takes deliveries, while its peer is down.
- **What to do:** Bring the peer back.
- **Found by:** [a trial of the known faults](../checks/known-faults-tried.md), on real processes.
- **Cause:** by the manual and the journal: the follower doesn't follow a side whose disk is old.
- **A lead:** copy that side's new mail as a point of its own, which `restore account` adds.
- **Test:** its script in test/known, which is expected to fail.
