# LO2: after a lost disk, a handoff was filed where a revoked guest read it

**Fixed.**

- **Found by:** an independent test of the log's new lines.
- **Showed:** only the mover's log had crossed. The side waited while it was alone, and filed the mail once it had linked with the new disk.
- **Cause:** a change that would never come was taken for harmless.
- **Fix:** the handoff has a digest of the access list that its mover saw. If that change is lost, and the folder's list is another, the mail goes to a private `NAME (recovered)`. Putting it back was no cure: its old folder may have been shared since.
- **Cost:** the folder's owner has to move it on.
- **Test:** `TestAHandoffWhoseRevocationWasLostIsFiledInPrivate`.
