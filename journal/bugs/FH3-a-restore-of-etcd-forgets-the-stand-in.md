# FH3: a restore of etcd takes the real stand-in away from the survivor

**Open.** Rank 2. No fix has been tried.

- **You see:** After a healing, recent mail is missing, and status says OK.
- **When:** etcd was restored from before a change of stand-in, and the lost host's peer was behind.
- **What to do:** Keep the real stand-in's disk, which has that mail. Take a snapshot of etcd after each drain.
- **Found by:** an independent test of a fleet that heals itself.
- **Cause:** `configure` (agent/configure.go) follows the restored order at once, and drops the stand-in that the side had. `reconcile` (healing/pair.go) brings the hosts up to date after a restore, but not `StandIn`, `LastStandIn` or `Unread`.
- **A lead:** an agent keeps the stand-in that it had as `last_stand_in`, until the pair is safe and has read it. Or the healer takes it from the reports while the record is doubted.
- **Test:** its script in test/known, which is expected to fail.
