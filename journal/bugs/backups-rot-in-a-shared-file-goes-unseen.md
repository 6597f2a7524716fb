# backups: rot in a backup's shared file could go unseen for 60 runs, in silence

**Fixed.** By saying so: the rereading itself is a limit, by decision.

- **Found by:** a check of the documented limits.
- **Cause:** each run rereads a sixtieth of the files that it shares with the last.
- **Fix:** each run says how old its oldest check is. `backup --check` reads all, and after any damage so does the next run.
- **Rejected:** rereading all in each run. Every backup would [cost the whole store](../backups-that-cost-what-is-new.md).
- **Not a bug:** a bad sector in the metadata fails the backup, which says so ([T5](T5-bad-sector-stops-backups.md)).
- **Test:** `rota_test.go` (`internal/ops/backup`).
