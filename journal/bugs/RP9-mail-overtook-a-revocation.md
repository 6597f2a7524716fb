# RP9: mail crossed into a folder ahead of the revocation before it

**Fixed.**

- **Found by:** an independent check of the promises.
- **Showed:** after a cut in a catch-up, a guest read a message that had been moved there only once his rights were gone.
- **Cause:** an early line travelled with the message's later folder. A grant could overtake a move in the same way, and a deletion that was logged again could fall behind one.
- **Fix:** [a line crosses as it was](../lines-as-they-were.md).
- **Cost:** longer lines in the log.
- **Test:** `TestNoPartOfTheLogShowsAGuestPrivateMail`.
