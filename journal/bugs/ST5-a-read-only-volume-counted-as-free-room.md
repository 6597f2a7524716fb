# ST5: a volume that had turned read-only still counted as free room

**Fixed.**

- **Found by:** an independent test of storage.
- **Showed:** the other volume filled to its last block. The side deferred all mail with status OK, and deleting freed nothing.
- **Cause:** a volume was judged by reading its label. A create or a stamp that failed was passed over with no word.
- **Fix:** after any change to a volume has failed, a small file is written there, each second until that works. Meanwhile the volume is `unwritable`: it counts as no room, and status is critical. That covers inodes and quotas too, which the read-only flag of `statfs` would not.
  Collection copies nothing off such a volume, and a file that can't be removed no longer ends a pass. Deleted mail gives way only when the other volumes are down to twice their reserve, as what lies on that one frees nothing.
- **Cost:** after a passing fault, a side's only volume defers mail for up to a second longer.
- **Tests:** `TestAVolumeThatRefusesWritesTakesNoMailUntilItIsMended`, `TestAFileThatCantBeRemovedHoldsUpNoOther`.
