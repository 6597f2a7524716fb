# K199: a link outlives its key

**Open.** Rank 2. No fix has been tried.

- **You see:** A peer that has only the dropped key still gets new mail.
- **When:** The key is changed while that peer is linked, and the side is not restarted.
- **What to do:** Restart each side after changing a stolen key, as [the runbook](../../docs/runbook/keys.md) says.
- **Found by:** [a trial of the known faults](../checks/known-faults-tried.md), on real processes.
- **Cause:** by the manual and the journal: the key is checked only as a link begins. Ticket keys and proofs of logins were not tried.
- **A lead:** when a key is dropped, make the link again, and forget those keys and proofs.
- **Test:** its script in test/known, which is expected to fail.
