# RP10: `\Deleted` crossed ahead of the COPY that was made first

**Fixed.**

- **Found by:** an independent check of the promises.
- **Showed:** in an outage a user read a message, copied it and marked it. That disk was lost in the catch-up, and a CLOSE on the peer took the only copy.
- **Cause:** the line for `\Seen` travelled with all later flags.
- **Fix:** [a line crosses as it was](../lines-as-they-were.md).
- **Cost:** longer lines in the log.
- **Test:** `TestNoPartOfTheLogLeavesThePeerOnlyMarkedCopies`, `TestAReturnedProposalBringsNoneOfOurLaterChanges`, and the simulator's check `Overtaken`.
