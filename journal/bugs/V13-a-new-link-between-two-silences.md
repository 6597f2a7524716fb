# V13: a command waited 3.7 s when a new link came between two silences

**Open, with no test.** It costs only a wait.

- **Found by:** [the promise check](../checks/after-the-faster-catch-up.md#again-after-the-last-fixes), seed 9202, round 24. The six other `two-silences` rounds held.
- **Showed:** silences of 1.79 s and 3.28 s, with 29 ms between them. Two LISTs on b waited 3.7 and 3.2 s. [The promises](../../docs/promises.md) give two such silences 2.75 s together.
- **Cause:** not traced. Both logs have the link ending by its lease as the first silence ended, and a new link 20 ms later. The commands were answered 2.0 s after that,
  so they seem to have waited out the new link's whole lease too.
