# FR7: a data disk that goes back to a snapshot from an outage makes UIDs jump by 17 million, beside a registrar

**Open.** Rank 3. No fix has been tried.

- **You see:** UIDs jump by 17 million, which some webmail can't sync over.
- **When:** A data disk goes back to a snapshot that was taken during a split brain.
- **What to do:** Run [`twinbox renumber`](../../docs/daily.md#close-a-wide-gap-in-uids). An empty disk avoids it.
- **Found by:** [an independent test of a healing fleet](../checks/record-of-a-healing-fleet.md).
- **Cause:** by reading: `Account.Suspect` (core/merge/rebuild.go) finds that the old view has gone past one of the survivor's UIDs without it, and takes that for a whole machine's rollback. But any two views of a partition look so.
- **A lead:** when the meeting has spared this loss the wide jump (`Limits.Spared`), let the clash only lower `Agreed.Next` and withdraw, with the small leap.
- **Test:** its script in test/known, which is expected to fail.
