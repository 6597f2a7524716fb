# FR1: in a fleet with a database, a list whose members are rows of their own never got mail

**Fixed.** Rank 1.

- **Found by:** an independent test of the router, with a real Postfix and PostgreSQL.
- **Showed:** every message for `team@`, which Postfix was to expand, got `451 Temporary lookup failure`, with everything up. While etcd was away, so did every alias that only Postfix knew.
- **Cause:** Postfix asks for a recipient's transport before it expands it, and the router said TEMP for any address that it could neither place nor call unknown.
- **Fix:** `transport` says NOTFOUND for whatever has no place. That only means the default pair, which defers what isn't its own. `mailbox`, which decides what is refused, still says TEMP.
- **Test:** `TestAnswers` (`route`). It required TEMP of both tables for an unknown name, and requires it of `mailbox`.
