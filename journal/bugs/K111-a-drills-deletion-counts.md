# K111: a drill's deletion counts if its clone has the pair's key

**Open.** Rank 1. No fix has been tried.

- **You see:** A message that was expunged in a drill is gone from production, and status says OK.
- **When:** A side was cloned with its key and witness, the real one died within two minutes, and the clone then reached the peer.
- **What to do:** Give a drill its own key. Look for the mail with `undelete`.
- **Found by:** [a trial of the known faults](../checks/known-faults-tried.md), on real processes.
- **Cause:** by the manual and the journal: the peer has heard of no sync since the clone was made, so the clone passes for the present disk. It is what J33 had left.
- **A lead:** the script's clone is a copy of files, whose witness [knows that it is a copy](../signs-of-a-rollback.md). Its deletions could wait in quarantine.
- **Test:** its script in test/known, which is expected to fail.
