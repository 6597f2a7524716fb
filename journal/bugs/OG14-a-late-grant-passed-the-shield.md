# OG14: a grant that came late from a stand-in passed the shield of `undelete --alone`

**Fixed.** Rank 2.

- **Found by:** [an independent test of the guards](../checks/guards-and-tools-tried.md), on real processes.
- **Showed:** a lone side put mail back in a folder that its lost peer had shared. The stream was read after the rebuild, and the guest read that mail. So did a guest with only `a`, after a partition.
- **Cause:** a grant was compared only with mail that the peer lacked, and the new disk had it all. The shield counted only `r` as reading.
- **Fix:** a late disk's grant is compared with all of its folder's mail that names its readers, and that this disk never had. `Reads` says who reads.
- **Cost:** such a grant loads its folder, in an account that has had mail put back.
- **Test:** `TestALateStreamsGrantShowsNoMailThatHasBeenPutBack`.
