# P1: EXPUNGE, CLOSE and QUIT said OK, and the deleted mail came back

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** a message that was marked, and then hidden for want of its body, returned under a new UID.
- **Cause:** deletions went by the view, which had lost it.
- **Fix:** EXPUNGE takes hidden mail that is marked, in its own step, whether or not the session still lists it. To make that safe, an undeletion reaches such mail, a COPY that covers it or copies other marked mail is refused,
  and so is the one EXPUNGE after a refused COPY. QUIT spares a message whose RETR or TOP failed, and says `-ERR`. A large DELETE still spares hidden mail.
- **Cost:** one more look at the folder for COPY and UID EXPUNGE. While a folder hides marked mail, copying marked mail from it is refused until an EXPUNGE, or the link.
- **Test:** the tests marked `Bug P1`, and the guards `TestAnExpungeSparesHiddenMailThatAClientHasUndeleted`, `Y2` and `Y5` (`stories`).
- **Attack:** a message that was promoted and then hidden was still passed over by its first UID. UID EXPUNGE and STORE said OK and did nothing, so an undeletion was lost too. That UID now counts as a withdrawn one. See [the check](../checks/attack-front-ends.md).
  A rescue and then up to four turns of hiding and return, under one session that is not told, broke nothing more (`TestAChangeByAUIDFromLongAgo...`). CLOSE had another way to say OK: [B8](B8-close-of-a-renamed-folder.md).
