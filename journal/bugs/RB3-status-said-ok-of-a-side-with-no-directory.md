# RB3: status said OK of a side that had no copy of the directory

**Fixed.** Rank 2.

- **Found by:** an independent test of status, the alerts and the runbook.
- **Showed:** A new machine reached its peer, but not etcd. It let nobody in. Status said OK, later only warned, and `twinbox_ready` was 1.
- **Cause:** Only `/readyz` asked `Server.unready`.
- **Fix:** The monitor asks it too, so status is critical, and its row, the gauge and the console follow.
- **Cost:** A side's first start in a fleet is critical until it has its copy.
- **Test:** `TestASideWithNoCopyOfTheDirectoryIsCritical`.
