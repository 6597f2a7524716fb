# FB2: a side with volumes can't start after its restore from off-site

**Fixed.** Rank 3. Found by an independent test of d71005d0 and 71bffcb7, the fixes of BK1 and BK12.

**Promise.** D55, D63, and volumes.md, "The metadata is lost": `restore server` needs no `accept`.

**How it shows.** Side a loses its metadata, and keeps its volume. A user deletes a message on side b. `restore server` from off-site exits with 0, and says to start the server.
The start is refused: "the data folder is empty, or older than volume". That error names `twinbox volume accept`. Without the deletion the side is restored, and starts.
On a pair in use there is always such a deletion, so BK12's fix is seldom reached.

**Cause.** The `outdated` branch of `Copy.Restore` in internal/ops/backup/offsite/restore.go writes only the account files. It neither accepts the volumes nor mentions them.

**1.1.0** passes, so this is a regression.

**Fix.** That rule is [undone](../choosing-a-point.md#a-whole-server-tried-and-undone), and its code has gone: a side is restored from its own point, with its own account files. It was never released.

**Cost.** [BK1](BK1-an-older-copy-revived-deleted-mail.md) is open again.

**Test.** `TestASideWithVolumesIsRestoredThoughItsPeerHasGoneOn`.
