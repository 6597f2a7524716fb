# V13: a command waited 3.7 s when a new link came between two silences

**Fixed.**

- **Found by:** [the promise check](../checks/after-the-faster-catch-up.md#again-after-the-last-fixes), seed 9202, round 24. The six other `two-silences` rounds held.
- **Showed:** silences of 1.79 s and 3.28 s, with 29 ms between them. Two LISTs on b waited 3.7 and 3.2 s. [The promises](../../docs/promises.md) give two such silences 2.75 s together.
- **Cause:** the first silence ended the link, and the side became alone. Such a side gives each new link a whole lease, as its clients have had their answers. But this link came 20 ms later, and a command of several calls had not.
- **Fix:** a link that comes within 125 ms of the side's becoming alone gets 0.75 s to mature, as it would have had it come just before.
- **Cost:** a starved peer that needs longer for that greeting gets its whole lease at the next attempt, a second later.
- **Test:** `TestANewLinkBetweenTwoSilencesDelaysNoClientForLong`, which tries 35 pairs of lengths. Before the fix one of them took 3.96 s.
