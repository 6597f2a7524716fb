# FB1: `restore server` leaves out a dead side's copy that has the only bodies

**Open.** Rank 1. Found by an independent test of d71005d0, the fix of BK1.

**Promise.** D32, D53, and off-site.md, "A side has died with mail that its peer lacks": the restored side hands that mail over.

**How it shows.** Side b takes 8 messages apart, and the follower copies them. The link returns, and b dies when only the records have crossed.
Any user then deletes any message on side a. `restore server` on b says that its copy has "nothing new", restores no mail, and exits with 0.
Once b has started, all 8 are "lost on both sides", and their user sees none. Without the deletion, all come back. On a pair in use there is always such a deletion.
`twinbox loss` lists them, and the copy has the bodies until they are pruned.

**Cause.** `outdates` and `hasHeardAll` in internal/ops/backup/offsite/compare.go ask only what the later point has heard. A side hears of a message before it has the body.
That does no harm if the peer is restored too, as it then takes bodies from all packs. A peer that is still running gets none.

**1.1.0** passes, so this is a regression.

**Idea for a fix.** Never leave a side empty if the later point's side lacked a body. Simpler: leave it empty only if the whole pair is being restored.
A peer that is still running handles an old disk, as it does after a restore from an ordinary backup. That would also mend [FB2](FB2-a-side-with-volumes-cannot-start-after-its-restore.md)'s case.
