# B4: UID FETCH with VANISHED left out mail that the session had never listed

**Fixed.**

- **Found by:** whoever made [the attack on the front ends](../checks/attack-front-ends.md).
- **Showed:** a client cached a new message through one connection, and somebody expunged it. On an older connection, `UID FETCH 1:* FLAGS (CHANGEDSINCE n VANISHED)` named nothing, and gave a HIGHESTMODSEQ past the expunge. The cache kept the message for good (D10).
- **Cause:** `VANISHED (EARLIER)` was sent only for a modseq below the session's own.
- **Fix:** it is always sent, for all UIDs below the folder's UIDNEXT.
- **Cost:** none.
- **Test:** `TestVanishedNamesMailThatOnlyAnotherConnectionHasSeen` (`imap`).
- **Attack:** read for a UID that is named and later appears, and for a modseq below the horizon. Nothing was found.
