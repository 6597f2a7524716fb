# BU6: after a change of `--encrypt-to`, `restore account` passed over a dead side's copy

**Fixed.**

- **Found by:** [an independent test of backups](../checks/seeds-backups-and-upgrades.md).
- **Showed:** it missed mail that only a dead side's off-site copy had, and exited with 0.
- **Cause:** bodies were fetched only under the newest point's keys, so a point with others was left out in silence.
- **Fix:** that point is read too, and its bodies come from its own packs. If no key fits, or it is damaged, the command restores the rest, says so, and exits with 1.
- **Test:** `TestALostSidesCopyIsReadUnderItsOwnKeys` (test/offsite).
