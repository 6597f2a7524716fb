# K206: a new machine that just turns up leaves a gap of 33 million UIDs

**Open.** Rank 1. No fix has been tried.

- **You see:** New mail has UIDs above 33 million, which some webmail can't sync.
- **When:** A machine is lost with its witness, there is no registrar, and its successor is started without `replace-peer`.
- **What to do:** Run [`twinbox renumber`](../../docs/daily.md#close-a-wide-gap-in-uids). Next time, use `replace-peer`.
- **Found by:** [a trial of the known faults](../checks/known-faults-tried.md), on real processes.
- **Cause:** by the manual and the journal: nobody vouches that the survivor is no old snapshot, so the jump is wide.
- **A lead:** let the new machine wait, with a word in status, until the operator has vouched or asked for the wide jump.
- **Test:** its script in test/known, which is expected to fail.
