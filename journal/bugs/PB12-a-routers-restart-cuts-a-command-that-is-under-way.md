# PB12: a router's restart cuts a command that is under way

**Fixed.**

- **Found by:** an independent test of other projects' bug reports against this one.
- **Showed:** a large COPY was cut after 2 s with no answer, and was made all the same.
- **Cause:** the router took 2 s without bytes for "between commands", and closed the session.
- **Fix:** it only ends the session's input. The server answers what it has, and hangs up. See [Leaving a router](../leaving-a-router.md).
- **Test:** `TestARouterThatStopsLetsAServerAnswerItsLastCommand`.
