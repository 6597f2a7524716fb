# TB3: a purge takes a copy that its user deletes later on a side with 1.1.0

**Fixed.** Rank 3. Found by an independent test of de5b2999.

- **Promise:** D51, D62. A purge takes only copies "that the account had deleted before".
- **Shows:** a runs this release, and b 1.1.0. A message is purged from INBOX. Its user later deletes their copy in Sent, on b. Side a keeps none, though the sides are linked. After b's upgrade and a new disk there, `undelete` brings back nothing.
- **Cause:** 1.1.0's tombstone has no `Deletion`, so `Binned.Deleted` is 0. `isPurged` (ledger/purge.go) then goes by `Arrived`, which is before the note.
- **1.1.0:** has no such notes, so this is new. It takes a mixed pair.
- **Fix:** when a live message goes by a tombstone with no `Deletion`, its record takes the stamp of the purge that this side knows of. A stamp of "now" would have beaten the deleting side's own record in every `undelete`, which was ST8.
- **Cost:** a copy that 1.1.0 deleted just before a purge, and whose tombstone comes after it, is kept until it expires.
- **Test:** `TestAPurgeSparesACopyWhoseUndatedDeletionComesLater`.
