# J39: a spare that was filled from a clone of the other side got in

**Fixed,** unless the real b has restarted since. That is [a limit](../../docs/promises.md#the-limits).

- **Found by:** a test that was to show that [J38](J38-half-a-meeting-made-a-spare.md)'s fix let no spare in. It failed before that fix too.
- **Showed:** a drill links a clone of b, witness and all, with an empty or restored a, and uses that. The real b accepted its meeting, if it had heard nothing new of the real a since the clone was made.
- **Cause:** the spare knew of a start of b's that b lacked, so b took itself for a snapshot.
- **Fix:** the spare also says where b's earlier runs ended. If b is still in one of them, and has gone further, the spare has met a copy. The two then refuse each other until an operator decides.
- **Wrong guess:** the first fix counted any of b's runs, and seed 14838 then refused an honest side. There a loses its witness, and b is rolled back twice, the second time to a later snapshot. Both disks then have just the history of this drill with a restart of the real b.
- **Test:** `TestASpareThatWasFilledFromACloneIsRefused`. Not reproduced on real processes.
