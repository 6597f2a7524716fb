# CY10: after a crash, a move there and back revived deleted mail

**Fixed.**

- **Found by:** an independent test of the core and the clients.
- **Showed:** a message was moved to Work on a linked pair. That side crashed, and came back apart, where the message went to Junk and back. The other side deleted it by way of Trash. It came back in Work.
- **Cause:** CO5's fix knew only the folder in which a side's unconfirmed moves began. The crash lost the confirmation of the first, so that was INBOX, though the peer had the message in Work.
- **Fix:** the record also keeps the next four folders that those moves have left. A return to one is no move to a deletion that knew of the message there, and of no later move.
- **Cost:** up to 100 bytes in the record of a message that is moved several times while the peer has confirmed none.
- **Since:** only the first stay in each folder counted, which is [KL10](KL10-a-second-stay-revived-deleted-mail.md).
- **Test:** `TestMovesThatEndWhereTheyBeganRescueNothing`.
