# RQ1: after a MOVE to a shared folder, a user who has clients on one side only waits out the lease

**Open.** Rank 3. No fix has been tried.

- **You see:** A command waits 2 s as the peer fails.
- **When:** Its user had just moved mail to a shared folder.
- **What to do:** Nothing.
- **Found by:** an independent check of clients' records against the promises.
- **Cause:** by reading: `finish` (replica/handoff.go) runs on both sides, and calls `learn` on both accounts. `showsOrChanges` (protocol/use.go) is true for that, so the peer's worker declares an interest as a client would.
- **A lead:** a worker that shows nothing needs no interest, or should give it up as soon as it has done.
- **Test:** its script in test/known, which is expected to fail.
