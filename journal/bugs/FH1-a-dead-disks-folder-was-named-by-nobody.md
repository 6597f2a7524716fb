# FH1: on hosts, nothing read the stand-in folder of a side whose disk had died

**Fixed.**

- **Found by:** an independent reading of the healer, shown on real hosts.
- **Showed:** a side's data disk died while its peer and its stand-in were both away. After the healing ten messages were missing, status said OK, and `side discard` deleted the only copy.
- **Cause:** the healer always goes to another host, and the agent starts no side without its volume.
- **Fix:** in place of a former machine that can't run, the agent runs a process that only lends that folder to the pair. `side discard` waits until the pair has emptied it. See [last copies](../last-copies.md#the-folder-of-a-dead-disk).
- **Left:** the mail comes when the successor is seated, and the sides' guard doesn't wait for it. The witness can't say that the folder had all, so status warns until the machine is discarded.
- **Test:** `TestTheFolderOfAFormerMachineWhoseDiskHasDiedIsReadBeforeItIsDiscarded`, `TestAFormerMachineThatOwesThePairChangesIsNamed`.
