# K139: an import lowers a folder's UIDVALIDITY

**Open.** Rank 2. No fix has been tried.

- **You see:** A client sees a folder's UIDVALIDITY go down.
- **When:** It had opened a folder here, and the import then brought an older one of that name.
- **What to do:** Send no clients here before the import, as [the runbook](../../docs/runbook/migrate.md) says.
- **Found by:** [a trial of the known faults](../checks/known-faults-tried.md), on real processes.
- **Cause:** by the manual and the journal: the folder takes the source's UIDVALIDITY, whatever it has shown.
- **A lead:** keep ours, or take a higher one, if a client has seen the folder. The source's clients would then fetch it again.
- **Test:** its script in test/known, which is expected to fail.
