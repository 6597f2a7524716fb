# OP13: `admit` left a legal hold on the admitted side only

**Fixed,** unless the host runs 1.1.0.

- **Found by:** an independent test of the operator's commands.
- **Showed:** `quota --all` showed no hold, and a purge that exited with 0 could be undeleted.
- **Cause:** the machine dropped the hold's note, and kept the flag that follows it.
- **Fix:** the host [takes the hold over](admit-drops-acknowledged-changes.md), unless it has lifted that since. Either way the rebuild brings a note.
- **Test:** `TestAnAdmittedMachinesLocksHoldsAndRevocationsStay`.
