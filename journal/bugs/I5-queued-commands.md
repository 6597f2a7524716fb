# I5: queued UID commands said OK and did nothing after a promotion

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** pipelined deletions missed, and the mail stayed under its new UID.
- **Cause:** the answers to MOVE, EXPUNGE, APPEND, STATUS and NOOP told of the promotion, and only the session's own buffer counted as a queue.
- **Fix:** while a command has come, over TLS too, only expunges of mail that has left the folder are told. A command that was still on its way, and spells out an old UID, is refused.
- **Cost:** a lookup for each expunged UID while commands are queued.
- **Test:** the tests marked `Bug I5` (`stories`).
- **Attack:** nothing was found, by reading and by repeating its tests; see [the check](../checks/attack-clients.md).
