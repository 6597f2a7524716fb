# DR2: a snapshot with its memory dropped the mail that it took

**Fixed.** Such mail is filed, or waits in quarantine while status warns.

- **Found by:** an independent test of rollbacks, with a side in QEMU.
- **Showed:** a delivery that got its 250 after the rollback was in no folder after the rebuild. Status said OK.
- **Cause:** the process went on in its old epoch, so its new lines had positions that the peer had heard. The peer passed them over, and the rebuild took that mail for deleted.
- **Fix:** a side that finds its peer old, though that took itself for current, no longer goes by positions. It keeps each message of that log of which it has no record, live or in its bin (`KeepUnproven`). A delivery of the last 3.5 days is filed, as its tombstone would still be there; the rest go to quarantine. So does the host of an admitted machine, and of a replaced one that is a copy. From that meeting on, the machine's lines have a new epoch (`LogEpoch`). See [the design](../harmless-verdicts.md).
- **A second cause:** `twinbox quarantine` asked only the account's home. It now takes the other side if that one can't be reached.
- **Cost:** an image from an outage may quarantine mail that has been deleted since, if the peer's bin no longer has it.
- **Left,** by reading: a redirect that the second run had yet to send is dropped. A peer that runs 1.1.0 has the old rule.
- **Tests:** `TestASnapshotWithItsMemoryLosesNoMail`, `TestOnlyARecordProvesThatASnapshotsMailHasBeenHere`, and a fifth of the simulator's seeds.
