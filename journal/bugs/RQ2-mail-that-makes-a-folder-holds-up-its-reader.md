# RQ2: after mail has made a folder, its user's next look waits out the lease

**Open.** Rank 3. No fix has been tried.

- **You see:** A command waits 1.5 s as the peer fails.
- **When:** A script or another session has just made or renamed a folder.
- **What to do:** Nothing.
- **Found by:** an independent check of clients' records against the promises.
- **Cause:** by reading: `Admit` (protocol/admit.go) sets `steers` for any call, a look too, while a steering line is unconfirmed. `spares` then refuses it.
- **A lead:** only the call that made the steering line, or that shows that folder, need wait.
- **Test:** its script in test/known, which is expected to fail.
