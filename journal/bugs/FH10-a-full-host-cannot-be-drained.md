# FH10: a full host can't be drained once its link has broken

**Fixed.**

- **Found by:** an independent reading of the healer, shown on real processes.
- **Showed:** `host drain` was taken, and nothing began.
- **Cause:** only a safe pair was moved, and a full side never catches up.
- **Fix:** an ill side that is to leave, beside a well one, is replaced without having caught up.
- **Cost:** it can't retire, so that move waits a grace after its seed, and UIDs jump.
- **Test:** `TestASideIsReplacedOnceItsDiskHasFailedOrIsFullAndDrained`.
