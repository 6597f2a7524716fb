# K179: `admit --keep-changes` drops the changes that a machine has given to another peer

**Fixed.**

- **Found by:** [a trial of the known faults](../checks/known-faults-tried.md), on real processes.
- **Showed:** a machine was linked with some other side b while users deleted and flagged mail. `admit --keep-changes` exited with 0, and those changes were undone.
- **Cause:** that of [K178](K178-admit-on-the-snapshot-drops-the-pairs-deletions.md): only the log is handed over.
- **Fix:** `--keep-changes` first has the records counted that the log doesn't tell of. If they would change anything it refuses, and names `--drop-changes`, or `admit` on the other machine.
- **Left:** those changes still can't be kept. And as for K178.
- **Test:** `TestChangesThatAMachineHasGivenAnotherPeerAreDroppedOnlyIfTheOperatorSaysSo`.
