# T41: a move that was tried again sent all deleted mail again, and missed a purge

**Fixed**, before any release had it.

- **Found by:** reading `move/deleted.go`, after `TestAMoveSurvivesACrashOfAnyPartyInAnyPhase` had [run out of time](../checks/attack-accounts-apart-and-joining.md#under-the-race-detector). How much of that time it took is not known.
- **Cause:** each attempt read the bin from its start, and sent every body. And a pass only added, so a deleted copy that had been sent outlived a purge, and could be undeleted on the new pair.
- **Fix:** an attempt's first pass, and the first after a purge, ask each side of the new pair what it has and can read. Only what either lacks is sent. It drops every body that the old pair no longer keeps.
- **Cost:** such a pass has both new sides read all of the account's deleted mail. If that is the freeze's pass, the freeze may run out, and the move tries again.
- **Not chosen:** to keep the reader between attempts, as the new pair may have lost a disk. To refuse a purge during a move, as a move can wait for days.
- **Tests:** `TestAMoveSendsDeletedMailOnceAndFollowsAPurge`, on real processes, purges between attempts. For a purge within one there is only `TestAPurgeOutdatesWhatEitherSide...`.
