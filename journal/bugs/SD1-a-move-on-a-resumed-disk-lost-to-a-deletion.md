# SD1: A move on a disk that was resumed in its rebuild lost to the peer's deletion

**Fixed.**

- **Found by:** the simulator, with seed 5700127552, in which the two ways to rebuild differed. Nobody has shown it on real processes.
- **Showed:** side b's rebuild broke off, and the operator ran `resume`. A client moved a message there, and another had deleted it on a. Once b was rebuilt from a snapshot, the message was in no folder.
- **Cause:** an old disk's move is void if that disk knows nothing of the last rebuild. But a new disk hears of its own rebuild only in the last line, so b passed for a disk that was lost before it.
- **Fix:** an account notes when it was resumed. A later move counts as that of a disk which has seen the rebuilds until then.
- **Cost:** one stamp in the record of a resumed account, until its next rebuild. The link has no new field, so it works with a peer of 1.1.0 too.
- **Left:** if b's clock is so slow that the `resume` seems to come before the rebuild, the deletion still wins.
- **Tests:** `TestAMoveOnAHalfRebuiltDiskThatWasResumedRescues` and `TestAMoveOnAResumedDiskRescuesInBothRebuilds`.
