# RN1: bodies that came from the peer in one run were lost when their segment could not be written

**Fixed.**

- **Found by:** [reading the ring](../checks/the-ring-read.md), before any release had it.
- **Showed:** a side fetched several urgent bodies at once, and confirmed them. The power failed within a tenth of a second, while their segment was new; or the volume refused the write. That side then had none of them, and fetched them again if the peer still could send them.
- **Cause:** a run was one piece of the ring. Whoever stores a piece anew takes it for one record.
- **Fix:** each record is a piece. One that the import had refused as damaged is not stored anew.
- **Tests:** `TestEachBodyOfARunIsStoredAnewAfterAPowerCut`, `TestEachBodyOfARunLeavesAVolumeThatRefusesIt` (`internal/storage/store`).
