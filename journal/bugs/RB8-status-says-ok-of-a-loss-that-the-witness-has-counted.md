# RB8: status, `loss` and `verify` say OK of a loss that the witness has counted

**Fixed.** Rank 3. Found by an independent test of status, the alerts and the runbook, at bb528ba6.

- **Showed:** side b took 20 messages while apart, and got an empty disk. After the rebuild `status` and `verify` exited with 0, so the old disk might be thrown away.
- **Cause:** 1.2.0 only had `loss` name it, to keep status as it was. It knew nothing of deletions and flags, nor of mail that was answered while the peer lagged.
- **Fix:** [the witness keeps the last change that rested on one disk](../a-loss-is-never-ok.md). If a start finds that gone, status is critical, `verify` and `loss` exit with 2, and an alert fires, until the disk is back or the loss is acknowledged.
- **Tests:** `TestALostDiskIsCriticalJustIfItHadAcknowledgedChangesOfItsOwn`, `TestTheMailThatALostDiskTookAloneIsReportedUntilItIsBackOrGivenUp`.
