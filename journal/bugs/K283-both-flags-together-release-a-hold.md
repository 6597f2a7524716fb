# K283: `--legal-hold --release-legal-hold` lifts the hold

**Fixed.**

- **Found by:** [a check of backups and holds](../checks/backups-and-holds-1.2.md), shown again on real processes.
- **Showed:** the command exited with 0, and the hold was gone. That breaks D52.
- **Cause:** they were one negatable flag, of which the last counts.
- **Fix:** they are two that exclude each other. `--legal-hold=false` releases nothing either.
- **Test:** `TestNoSlipReleasesALegalHold`.
