# DR2: a snapshot with its memory dropped the mail that it took

**Fixed.** Such mail is filed, or waits in quarantine while status warns.

- **Found by:** an independent test of rollbacks, with a side in QEMU.
- **Showed:** a delivery that got its 250 after the rollback was in no folder after the rebuild. Status said OK.
- **Cause:** the process went on in its old epoch, so its new lines had positions that the peer had heard. The peer passed them over, and the rebuild took that mail for deleted.
- **Fix:** a disk that took itself for current until its peer found it old is `Relapsed`. Its unconfirmed mail that the peer lacks goes to quarantine. From that meeting on, its lines have a new epoch (`LogEpoch`). See [the design](../harmless-verdicts.md).
- **Cost:** an image from an outage, or a reinstated machine, may quarantine mail that has been deleted since.
- **Test:** `TestASnapshotWithItsMemoryLosesNoMail`, and a fifth of the simulator's seeds.
