# KL10: after a one-way cut, a move there and back revived deleted mail

**Fixed.**

- **Found by:** an independent attack on the fix of CY10, on real processes.
- **Showed:** a moved a message to Work, Junk and Work, which b heard. Apart, it went to Junk and back, and b deleted it by way of Trash. It came back in Work.
- **Cause:** the mover said where its moves had begun. It can't know which of them the peer has heard, and it recorded only the first stay in each folder.
- **Fix:** the deleting side says where it has had the message, in `Stops`. See [the one function](../one-rule-for-moves.md). It holds once both sides have it.
- **Test:** `TestAMoveSavesAMessageByWhatTheClientsDidAlone`.
