# PR12: with `s3://BUCKET//FOLDER`, all mail was sent in every round, and none could be read

**Fixed.**

- **Found by:** an independent test of the off-site copy.
- **Showed:** status said OK, and `--check` that the target held no copy.
- **Cause:** MinIO cleans the name when it stores, and not when it lists. The follower took the target for emptied, each time, and reported nothing.
- **Fix:** the follower refuses such a name, and gives the right one. Cleaning it was rejected: on a server that keeps empty parts, that would leave a working copy behind. And if its own note isn't listed just after it was written, status warns.
- **Cost:** a follower with such a target needs a new one. The old one can still be read.
- **Test:** `TestAMistypedTargetIsRefused`, `TestATargetThatKeepsNothingFailsTheUpkeep`.
