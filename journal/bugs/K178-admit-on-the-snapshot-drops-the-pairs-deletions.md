# K178: `admit` on an old snapshot undoes the pair's deletions and flags

**Fixed.**

- **Found by:** [a trial of the known faults](../checks/known-faults-tried.md), on real processes.
- **Showed:** the pair had moved to two new machines by a backup. An old machine booted, and `admit` was run there. It exited with 0, deleted mail was back, and flags were gone.
- **Cause:** `admit` counted only the other machine's log, and what that had agreed with its own peer is in no log.
- **Fix:** a machine that has met a peer other than the host [sends its records to be counted too](../admitting-changes.md), and `admit` refuses if they would change anything.
- **Cost:** such an admission reads all of that machine's records once or twice more.
- **Left:** a deletion that is older than `keep_tombstones` has no record, and so is not counted. Both machines need protocol 16.
- **Test:** `TestChangesThatAMachineHasGivenAnotherPeerAreDroppedOnlyIfTheOperatorSaysSo`.
