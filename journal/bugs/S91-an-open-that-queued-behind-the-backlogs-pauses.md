# S91: opening a mailbox waited out a row of the backlog's pauses

**Fixed.**

- **Found by:** [tracing a rebuild's slow opens](../short-commits.md).
- **Showed:** a FETCH on the sound side stood for up to 102 ms before it read anything, with the mail in memory.
- **Cause:** beside a backlog, a client's reads [give way](../giving-way.md) to late deliveries. They queued for that behind the backlog's 16 readers, each of which paused for as long as any delivery was late.
- **Fix:** a client waits for one pause at most, which is 15 ms.
- **Test:** `TestAClientsReadWaitsForOnePauseAtMost`.
