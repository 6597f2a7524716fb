# R20: any number of accounts pulled bodies at once on a copy-only link

**Fixed.**

- **Found by:** [the attack on copy-only links](../checks/attack-copy-only-links.md).
- **Showed:** with mail for 384 accounts at 1 MiB/s, 373 pulled at once. Each kept a goroutine, its account and up to 2,048 lines in memory.
- **Cause:** on such a link every lacking body is pressing, and facts cross far faster than bodies.
- **Fix:** 128 accounts pull at once. One that finds no room leaves memory, and a pass over the queue comes back for it. Waiting on a semaphore would have kept the goroutine and the account.
- **Test:** `TestAccountsTakeTurnsToPullOnACopyOnlyLink`.
- **Left:** new mail takes its turn with the backlog. Memory was not measured with a huge one.
