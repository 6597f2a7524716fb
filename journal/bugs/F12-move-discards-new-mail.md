# F12: a directory that was restored to the middle of a move discarded what the new owner had taken

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** the move went on, found that the new pair differed, allowed itself `--discard`, and deleted acknowledged mail. Meanwhile the old pair served its outdated copy.
- **Cause:** the move took for granted that the new pair held only its own copy, and all that the old pair knew of the change of owner was in the directory.
- **Fix:** the account's facts say whether it is a move's copy that nobody has changed. Only that is mirrored into or dropped. The operator's `--discard` lapses once it has been used.
  And the old pair *seals* its copy, on both disks, as the last act of the freeze. It serves a sealed copy only if the directory says that this very freeze ended with no change of owner,
  if the new pair shows just the same, or after `--reopen`. A freeze that a restore brought back says nothing, as the directory's history is broken there.
- **Cost:** one more replicated write before each freeze and one in it, and one at an account's first use after a move. New fields in a name's fact and in the directory's record.
  `--assume` of the old pair after the owner has changed now needs `--reopen` too. A move that an earlier build began needs `--discard` once, and no seal is set while one of the four servers, or the clerk, runs that build.
- **Test:** the tests marked `Bug F12` (`moves`, `merge`).
- **Attack:** a restored directory still destroyed two things. An account with no messages was dropped from its real pair, with its folders, scripts and UIDs.
  And a snapshot from `freeing` dropped an account that had since moved back, new mail and all. A copy now says when it came, later than its source whatever the clocks say, and the later one is never dropped.
  So an empty copy from earlier needs `--discard` too (`TestARestoredDirectoryDrops...` in `moves`).
- **Second attack:** the seal locked live accounts out in two ways, both fixed. A side on 101206c ended a freeze without lifting it, and took mail; the move then stuck, and only `--reopen` helped.
  And a move that was ended in its freeze left its seal on disk, so that any later loss of the directory's word shut the account. Its home side now takes that away (`TestNoSealIsSet...`, `...LeavesNoSealBehind`).
- **Third attack:** a seal that only a replaced disk had locked the account out when that disk turned up after a second failed freeze, as the directory remembers only the last.
  Each freeze now begins with a write that outranks all earlier seals, whatever the clocks say (`TestALateDisksSeal...`, `...TheNextFreezeOutranks...`).
- **Fourth attack:** that write hung the move of a busy account after an outage of its home side, which is [V2](V2-a-busy-account-never-moved.md). The order of the stamps held by reading, and no [lost disk in a move](../checks/attack-late-disks.md#in-a-fleet-that-is-moving-accounts) locked an account out.
