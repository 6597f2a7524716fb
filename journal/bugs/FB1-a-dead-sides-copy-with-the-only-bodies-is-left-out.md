# FB1: `restore server` leaves out a dead side's copy that has the only bodies

**Fixed.** Rank 1. Found by an independent test of d71005d0, the fix of BK1.

**Promise.** D32, D53, and off-site.md, "A side has died with mail that its peer lacks": the restored side hands that mail over.

**How it shows.** Side b takes 8 messages apart, and the follower copies them. The link returns, and b dies when only the records have crossed.
Any user then deletes any message on side a. `restore server` on b says that its copy has "nothing new", restores no mail, and exits with 0.
Once b has started, all 8 are "lost on both sides", and their user sees none. Without the deletion, all come back. On a pair in use there is always such a deletion.
`twinbox loss` lists them, and the copy has the bodies until they are pruned.

**Cause.** `outdates` and `hasHeardAll` in internal/ops/backup/offsite/compare.go ask only what the later point has heard. A side hears of a message before it has the body.
That does no harm if the peer is restored too, as it then takes bodies from all packs. A peer that is still running gets none.

**1.1.0** passes, so this is a regression.

**Fix.** That rule is [undone](../choosing-a-point.md#a-whole-server-tried-and-undone), and its code has gone: a side is restored from its own point, with its own account files. It was never released.

**Cost.** [BK1](BK1-an-older-copy-revived-deleted-mail.md) is open again.

**Test.** `TestARestoredSideHasTheBodiesThatItsPeerHasOnlyHeardOf`.
