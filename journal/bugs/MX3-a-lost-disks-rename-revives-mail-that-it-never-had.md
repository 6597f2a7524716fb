# MX3: after a lost disk, a RENAME revives mail that its side never had

**Fixed.**

- **Found by:** an independent test of the fixes to the merge.
- **Showed:** apart, one side renamed a folder that the other added to and then deleted. The first lost its disk, and the added message was back in the renamed folder.
- **Cause:** `buryWithFolder` kept an escape for every message, and `rescueRenamed` acted on each. K280's fix brought it.
- **Fix:** a side with no link keeps none for a message that it has made itself, and that the peer has not confirmed.
- **Left:** mail that was crossing as the link ended counts as never there, so with a lost disk the DELETE wins for it.
- **Test:** `TestALostDisksRenameRevivesOnlyTheMailThatItHad`.
