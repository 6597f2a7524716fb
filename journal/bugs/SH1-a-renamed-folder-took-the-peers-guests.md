# SH1: a private folder that was renamed apart took the guests of the peer's folder of that name

**Fixed.**

- **Found by:** an independent test of shared folders, on real processes.
- **Showed:** apart, a made Drafted, put mail in it, and renamed it to Team/HR. Side b created Team/HR, which inherited a guest. The guest read the private mail.
- **Cause:** a RENAME makes a new folder anew, under the id that follows from its name. So the two were one folder, and no merge narrowed their rights.
- **Fix:** a side that finds that revokes all rights there, before the other's mail comes (`joinsRenamed`). That beats the grants which have yet to cross.
- **Cost:** even a right that both gave is gone, and must be granted again.
- **Rejected:** a revocation at each such RENAME, which leaves the peer's private mail open to the renamed folder's guests. And an id of its own, which would keep the rights of both: the search for a delivery's doubles needs twins' ids to follow one another.
- **Test:** `TestARenameOfANewFolderToThePeersNewNameSharesNoMail`.
