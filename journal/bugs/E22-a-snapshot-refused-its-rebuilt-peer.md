# E22: a snapshot refused its real peer over an idle sync

**Fixed.**

- **Found by:** the simulator, seeds 11681, 18644 and 26228 of 30,000.
- **Showed:** b's machine was replaced, and a was later rolled back to a snapshot from before that. It refused the real b as a spare, instead of being rebuilt from it.
- **Cause:** since [J33](J33-a-clone-of-an-idle-side.md) a side counts its peer's idle syncs. A rebuild records only the lost disk's last change, so the new b seemed to lack something.
- **Fix:** idle syncs don't count against a run that a disk has only by a rebuild, unless that disk has met a copy of this side. The fix of [E23](E23-a-snapshot-refuses-its-peer.md) has since replaced that.
- **Wrong guess:** the first fix had no such exception, and let in two linked clones of an idle pair (`TestTwoClonesOfAnIdlePairAreRefused`).
- **Test:** `TestASnapshotGivesWayToAPeerWhoseIdleMachineWasReplaced`, `TestASnapshotTakesNoRebuiltPeerForASpare`.
