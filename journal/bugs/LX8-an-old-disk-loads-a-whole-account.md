# LX8: an old disk loads a whole account in one step, and takes none of its mail for half a minute

**Open.** Rank 2. No fix has been tried.

- **You see:** A side outgrows its memory, and one account's mail waits half a minute.
- **When:** It starts from an old disk or a backup, with an account of 400,000 messages in 512 MiB.
- **What to do:** Give it more memory, or an empty disk.
- **Found by:** an independent test at the limits of memory, disks and lines.
- **Cause:** by reading: `Empty` (merge/rebuild.go) runs once the snapshot is refused as too large. Its `Ledger.Recount` loads every message and tombstone.
- **A lead:** doubt the messages in slices, as `Resupply` offers them. `retell`, `offerAll`, `Salvage` and `pourBack` call `Recount` too.
- **Test:** its script in test/known, which is expected to fail.
