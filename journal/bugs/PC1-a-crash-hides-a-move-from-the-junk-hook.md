# PC1: After a crash, moves to Junk stand that the Junk hook never hears of

**Open.** Rank 3.

- **Found by:** an independent test of proposals, copy-only links and power cuts.
- **Promise:** D35: the Junk hook hears each move at least once. docs/daily.md says "across a crash too", and doesn't list this among the dropped calls. Its reason covers only moves that were answered.
- **Showed:** eight users move mail to Junk on side a, which is killed five times. In two runs the hook never heard of 2 of 531 and of 15 of 536 messages that are in Junk. With no kill it hears of all.
  By reading, those MOVEs got no answer. But a client that reconnects finds them done, and doesn't repeat them.
- **Cause:** by reading, `change` (internal/replication/replica/call.go) calls `backend.Did` after the step is committed, and only then does `Hook.save` (internal/ops/junk/junk.go) write its file. The move can become durable first.
- **A lead:** store the call in the move's own commit, as a post is. Or note it first, and drop it if the move was not made.
