# CO6: a retry was filed again, if each side had taken it for another alias

**Fixed.**

- **Found by:** an independent check of the promises.
- **Showed:** after its folder was deleted, the retry brought the message back in INBOX.
- **Cause:** each side wrote the memo of the delivery's first recipient, and one replaced the other.
- **Fix:** a side that merges such a memo writes a later recipient's for the one that loses. To write both from the start would cost each delivery, and miss the recipient that needs no memo.
- **Cost:** none for ordinary mail.
- **Test:** `TestEachRecipientsRetryIsKnownWhicheverSideFiledIt`.
