# K131: a backup is unencrypted unless that is asked for

**Open.** Rank 2. No fix has been tried.

- **You see:** Somebody who has a backup, and none of the pair's keys, can restore and read its mail.
- **When:** `backup` was run without `--encrypt-to`.
- **What to do:** [Encrypt the backups](../../docs/runbook/restore.md#encrypt-the-backups).
- **Found by:** [a trial of the known faults](../checks/known-faults-tried.md), on real processes.
- **Cause:** by the manual and the journal: encryption is an option. By SECURITY.md, a backup also doesn't show who wrote it, and SQL has TLS only if asked; those were not tried.
- **A lead:** refuse a backup that has neither a recipient nor a flag that asks for clear text.
- **Test:** its script in test/known, which is expected to fail.
