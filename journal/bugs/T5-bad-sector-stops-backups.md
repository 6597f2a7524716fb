# T5: one bad sector in a file of mail stopped every backup

**Fixed.**

- **Found by:** whoever made [the attack on storage](../checks/attack-storage.md).
- **Showed:** each backup that had to copy the file broke off, and saved nothing. That went on after the message was repaired from the peer, as the file stays until a fifth of it is garbage.
- **Cause:** a file was copied whole or not at all.
- **Fix:** a file of mail is copied with zeros for its bad sectors, and its mail is checked as it was sent, even if the disk can read them by then. The backup exits with 1 only if it lacks a message.
- **Cost:** such a file is never shared, so each run copies it, and waits some 5 s for its first bad sector. A bad sector in the metadata still fails the run.
- **Test:** `TestABadSectorDoesNotStopEveryBackup` (`stories`).
- **Attack:** by reading only, together with T1's. Nothing broke.
