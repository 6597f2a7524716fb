# S53: a backup during a rebuild failed, and blamed the disk

**Fixed.**

- **Found by:** [the attack on snapshots](../checks/attack-snapshots.md), before they were released.
- **Showed:** 2 of 150 checkpoints beside constant ingests ended in "the copy of the metadata is not sound". No bad copy passed for a good one.
- **Cause:** Pebble notes an ingest in its log before it lists the tables. A checkpoint between the two has the note and no tables.
- **Fix:** a checkpoint and an ingest wait for each other. Then 0 of 300.
- **Test:** `TestALargeCommitWaitsForACheckpoint`.
