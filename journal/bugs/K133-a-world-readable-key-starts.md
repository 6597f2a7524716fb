# K133: a server serves with a key that every local user can read

**Open.** Rank 2. No fix has been tried.

- **You see:** The pair's key is open to all users of the machine, and status says OK.
- **When:** The key's file has mode 644.
- **What to do:** Make it private, and [change the key](../../docs/runbook/keys.md).
- **Found by:** [a trial of the known faults](../checks/known-faults-tried.md), on real processes.
- **Cause:** by the manual and the journal: that only gets a warning. By SECURITY.md so do running as root, and one `admin.token_file` on many pairs.
- **A lead:** refuse to start, as ssh does.
- **Test:** its script in test/known, which is expected to fail.
