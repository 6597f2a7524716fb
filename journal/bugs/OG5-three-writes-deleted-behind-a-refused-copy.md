# OG5: a client that made three writes deleted mail behind a refused COPY

**Fixed.** Rank 2. It is what [GX2](GX2-a-refused-copy-let-a-pipelined-expunge-take-the-mail.md) had left, and was never released.

- **Found by:** [an independent test of the guards](../checks/guards-and-tools-tried.md), on real processes.
- **Showed:** on a full disk a client sent COPY, STORE and EXPUNGE without waiting, each in a write of its own. The COPY got NO, and the mail was in no folder. So it went with a SELECT between them, or a refused CREATE ahead.
- **Cause:** the refusal left at once, before TCP had sent the later writes. So those passed for commands that had waited for it.
- **Fix:** the refusal waits up to 750 ms for a further command. The guard is the session's, and a refused CREATE raises it too.
- **Not chosen:** to refuse once to delete the messages that the COPY named. Webmail deletes at once what it can't move to Trash, and must be able to.
- **Cost:** on a full disk, a refusal of COPY, MOVE or CREATE takes 750 ms. A command that takes longer on its way still can't be told from one that has waited.
- **Test:** `TestNothingIsDeletedBehindARefusalThatItsClientHasNotWaitedFor`.
