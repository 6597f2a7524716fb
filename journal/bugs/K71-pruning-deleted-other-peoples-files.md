# K71: pruning deleted other people's files

**Fixed.**

- **Found by:** [the attack on the off-site copy](../checks/attack-off-site.md). It was never released.
- **Showed:** a target folder that had a `notes/to-do.txt` lost it. So would any old file under `notes`, `parts`, `packs`, `points` or `catalogs`, in a folder or a bucket.
- **Cause:** whatever was listed there, and no point needed, was pruned.
- **Fix:** a listing has only the names that a follower gives.
- **Test:** `TestPruningLeavesOtherPeoplesFiles`.
