# L22: a stop in a move's freeze panicked a handler

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** `pebble: closed`, which the HTTP server recovered from.
- **Cause:** `AwaitHandoffs` read the store even if that was closed.
- **Fix:** it returns its step's error, and counts among the workers that a stop waits for.
- **Cost:** none.
- **Test:** `TestAFreezeThatMeetsAStopDoesNotPanic` (`stories`).
- **Attack:** read, and its test repeated with `-race`; it held.
