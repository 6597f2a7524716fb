# PC1: After a crash, moves to Junk stand that the Junk hook never hears of

**Fixed.** Rank 3.

- **Found by:** an independent test of proposals, copy-only links and power cuts.
- **Promise:** D35: the Junk hook hears each move at least once. docs/daily.md says "across a crash too", and doesn't list this among the dropped calls. Its reason covers only moves that were answered.
- **Showed:** eight users move mail to Junk on side a, which is killed five times. In two runs the hook never heard of 2 of 531 and of 15 of 536 messages that are in Junk. With no kill it hears of all.
  By reading, those MOVEs got no answer. But a client that reconnects finds them done, and doesn't repeat them.
- **Cause:** by reading, `change` (internal/replication/replica/call.go) calls `backend.Did` after the step is committed, and only then does `Hook.save` (internal/ops/junk/junk.go) write its file. The move can become durable first.
- **Fix:** the note is written before the MOVE, the COPY or `twinbox mail move`, and held back in memory. The change releases it, and a refusal drops it.
- **Not taken:** writing it inside the step would sync a file under the account's lock. Storing it in the move's commit would lose the calls with a replaced disk, which they now outlive.
- **Cost:** after a crash the filter may hear of a move that was asked for and not made. If the crash cuts a large COPY, it may hear of a message twice, under two keys. With the hook set, each MOVE and COPY also lists the folders.
- **Test:** `TestAMoveToJunkIsNotedOnceAndBeforeItIsCommitted`.
