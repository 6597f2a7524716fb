# CO1: mail that was moved back after a RENAME of INBOX returned under its old UID

**Fixed.**

- **Found by:** an independent check of the promises.
- **Showed:** with the peer down, a client renamed INBOX and moved one message back. It got UID 1 again, below UIDNEXT.
- **Cause:** a side that is alone numbers a folder only when it is opened, so the old entry was still there. A move gave up its number only within one folder.
- **Fix:** a move gives up whatever number the target's view has for the message.
- **Cost:** none.
- **Test:** `TestMailThatIsMovedBackGetsANewUID`.
