# RD6: mail that was never acknowledged is reported as damaged on both sides

**Open.** Rank 3, a false alarm, and a remainder of [WS2](WS2-a-loss-is-reported-of-mail-that-was-never-acknowledged.md). No fix has been built.

- **You see:** Status is critical for a damaged message that no backup has, though all acknowledged mail is there.
- **When:** In a catch-up, a side loses its disk while a client waits for the answer to an APPEND, and the client doesn't try again.
- **What to do:** If status reports no lost changes, run `twinbox loss acknowledge`.
- **Found by:** an independent record of dense catch-ups, on real processes.
- **Cause:** by reading: in a catch-up a record crosses ahead of its body, and before it is lodged. `Repairer.Lose` (repair/losses.go) can't tell that it was never answered.
- **A lead:** give such a message up once a whole stream has been read, and the witness has no answer beyond it.
  The survivor would have to store that it never had the body, never showed the message, and which line brought it. It stores none of those, and without them the rule would silence real losses.
- **Test:** its script in test/known, which is expected to fail.
