# import: while both servers took mail, one UID named two messages

**Fixed.** The source must issue fewer than 65,536 UIDs in a folder between two runs, which [migrate.md](../../docs/runbook/migrate.md#limits) states.

- **Found by:** a check of the documented limits.
- **Showed:** after a run, the old server and the pair each took a message for one folder. Both gave it the next UID, under the same UIDVALIDITY. The next run gave both new ones.
- **Cause:** an import keeps the source's UIDVALIDITY and UIDNEXT, and the two servers don't talk between runs.
- **Fix:** our own UIDs begin 65,536 above the source's last known UIDNEXT (`passImport`). That follows from the name's fact alone, so both sides count the folder's limit from there, and no raise is needed.
- **Cost:** one gap in each imported folder, also in one that an earlier release imported and that has had little mail since. A client that has seen such a UID, and goes back to the old server without [an export](../../docs/runbook/go-back.md), misses new mail there.
- **Test:** `TestImport` (`merge`).

## Why it was first undone
The same fix was built for 1.2.0. The script held, and so did 1,000 seeds. It was undone for that client which goes back, because a side with 1.1.0 doesn't skip, and because a source that jumps has no bound.
All three still stand, the second for 1.2.0. But they leave a missed message where there was a wrong one, or change nothing.

## Other limits of an import
| case | the fix that was weighed | why not |
| --- | --- | --- |
| The UIDVALIDITY can go down. | Refuse a lower one. | Every account has an INBOX under the pair's first UIDVALIDITY, and an older server's is nearly always lower. Hardly any import would keep its UIDs. |
| Mail that was deleted between two runs returns after a lost disk ([E7](E7-half-a-batch-imported-twice.md)). | Mark a user's deletion in its tombstone. | It needs tombstones that last until the next run, which nothing bounds. |
| A folder that the source gets back doubles what was restored from the saved copy. | Match by bytes. | Each such run would read the whole folder. The runbook says to delete it here first. |
