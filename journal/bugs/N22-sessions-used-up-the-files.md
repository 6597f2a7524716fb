# N22: Ordinary sessions used up the open files, and the server exited

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Showed:** with 2,000 files and 2,100 IDLE clients: `stopping at once, as the mail store has failed: ... too many open files`.
- **Cause:** sessions ignored the limit on open files, and a table that couldn't be opened stopped the store.
- **Fix:** [a budget](../open-files.md), with a reserve. Opening a table waits for a descriptor.
- **Cost:** clients get 4% fewer files than the limit, and at least 800 fewer. Under a limit of about 45,000 fewer tables stay open.
- **Test:** `TestSessionsLeaveFilesForMail`, `TestATableWaitsForADescriptor`, `TestSlowReadersAreRefusedBeforeTheFilesRunOut`, `TestClientsLeaveFilesForEverythingElse`.
