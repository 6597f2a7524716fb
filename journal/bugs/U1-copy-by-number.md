# U1: after a promotion, COPY, STORE and EXPUNGE destroyed another message

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** a script that copied and flagged by sequence number lost mail that it had never copied. A UID COPY to a drop box made the deletion after it miss.
- **Cause:** the COPY's answer told of the promotion, so the same set then named other messages. Its EXISTS did the same to a set that ends in `*`.
- **Fix:** a COPY tells of no promotion, of other expunges only if its set is plain UIDs, and of new mail only if it goes to the selected folder. One that is refused for a hidden message keeps the numbers too.
- **Cost:** a client hears of other changes one command later.
- **Test:** the tests marked `Bug U1` (`stories`).
- **Left:** a NOOP, STATUS or APPEND between the COPY and the STORE may renumber messages, as on any IMAP server.
- **Attack:** nothing was found, by reading and by repeating its tests; see [the check](../checks/attack-clients.md).
