# I4: UID COPY passed over mail that the session had not heard of

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** the STORE and EXPUNGE after it then deleted mail that was never copied.
- **Cause:** only reads looked for new mail, and the COPY's answer announced it.
- **Fix:** UID COPY, MOVE, STORE, EXPUNGE and FETCH first tell of new mail if they spell out one of its UIDs, even while a promotion waits. A `*` alone does not. A COPY announces nothing ([U1](U1-copy-by-number.md)).
- **Cost:** one more look, for such commands only.
- **Test:** the tests marked `Bug I4` (`imap`, `stories`).
- **Attack:** nothing was found, by reading and by repeating its tests; see [the check](../checks/attack-clients.md).
