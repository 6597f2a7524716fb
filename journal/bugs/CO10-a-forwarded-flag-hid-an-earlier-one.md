# CO10: a flag that had followed a message made its next MOVE drop an earlier one

**Fixed.**

- **Found by:** an independent check of the promises.
- **Showed:** after two moves between accounts and two cuts, an acknowledged `\Answered` was gone.
- **Cause:** a tombstone kept each side's highest stamp, and took all below it for known. But a forward can overtake.
- **Fix:** a change is passed over only if the handoff itself has it, or a later one of that flag.
- **Cost:** a change that comes after its handoff has ended is forwarded even if it is known.
- **Test:** `TestAFlagFollowsItsMessageThoughALaterOneCameFirst`.
