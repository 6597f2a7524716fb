# H4: a QRESYNC cache that crossed while the sides were apart kept the other side's UIDs for good

**Fixed.**

- **Found by:** whoever made [the attack on the front ends](../checks/attack-front-ends.md).
- **Showed:** a client cached new mail on one side, resynchronised on the other while they were apart, and stayed connected while they converged. The first side's UIDs were promoted or deleted, and it was never told. No later resynchronisation helped, so it showed that mail twice, or after its deletion (D10).
- **Cause:** a session sent `VANISHED` only for UIDs that it had listed itself, and then a HIGHESTMODSEQ past the others.
- **Fix:** a QRESYNC session that has been shown its folder apart names the others in `VANISHED (EARLIER)`, which changes no sequence number. Its HIGHESTMODSEQ waits until it has.
- **Cost:** such a session can get `VANISHED (EARLIER)` with any command that may tell of expunges, also for UIDs that its client never had.
- **Test:** `TestACacheThatCrossedWhileApartLosesThePeersUID` (`stories`).
- **Attack:** held, in 1,200 random histories of one cache, fed by one connection or by one on each side, that crossed amid cuts, heals and restarts. The one that failed was the driver's own fault. Without the fix 30 of 200 fail.
  RFC 7162 speaks of `(EARLIER)` only after SELECT and UID FETCH, but tells a client to change no count for it, and the plain form may not name such UIDs. No real client was run.
