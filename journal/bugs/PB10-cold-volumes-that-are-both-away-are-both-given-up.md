# PB10: cold volumes that are both away are both given up, and all old mail is hidden and renumbered

**Open.** Rank 2. No fix has been tried.

- **You see:** All old mail is reported as lost, and returns under new UIDs.
- **When:** Both sides' cold volumes are away for `volume_grace`.
- **What to do:** Mount them again. **Don't acknowledge the loss:** that empties both.
- **Found by:** an independent test of other projects' bug reports against this one.
- **Cause:** `Absence.Fate` (storage/volume/fate.go) doesn't ask whether the peer lacks a volume too.
- **A lead:** fetch what the peer has, and go on waiting for what it is itself waiting for. Let status say that mounting a dead volume brings lost mail back.
- **Test:** its script in test/known, which is expected to fail.
