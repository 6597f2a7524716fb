# CO3: a MOVE to another account's new folder was filed in that account's INBOX

**Fixed.**

- **Found by:** an independent check of the promises.
- **Showed:** the mover's log crossed, and the owner's did not. A guest of INBOX read the message there, and POP3 deleted it.
- **Cause:** a side that was alone took a folder that had yet to cross for one that was lost, and let INBOX stand in.
- **Fix:** a handoff names the last change to the target's folders or rights, and [waits for it](../lines-as-they-were.md). If the folder really is lost, it is made again under its name, with no guests.
- **Cost:** after such a cut, that side shows the message in neither account until the sides link, or the peer is declared gone.
- **Test:** `TestAHandoffWhoseFolderWasLostGetsAPrivateOne`, and the simulator's act `handoffFirst`.
