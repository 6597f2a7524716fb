# K211: a promotion undoes the changes that a syncing client had yet to send

**Open.** Rank 1. No fix has been tried.

- **You see:** Mail that was read offline is back, unread.
- **When:** Clients read a folder on both sides of a partition, and one sends its changes after the meeting.
- **What to do:** [Keep clients on one side](../../docs/runbook/failover.md).
- **Found by:** [a trial of the known faults](../checks/known-faults-tried.md), on real processes.
- **Cause:** by the manual and the journal: both messages get fresh UIDs, as the brief asks, and a STORE by the old one gets `NO [EXPUNGEISSUED]`. The script plays the client's commands; no real client was run.
- **A lead:** the old UID names two messages, and the server can't know which a new session means. That may be the proof of a limit.
- **Test:** its script in test/known, which is expected to fail.
