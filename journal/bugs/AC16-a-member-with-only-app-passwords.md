# AC16: in a fleet, a member who had only app passwords couldn't open a shared mailbox

**Fixed.**

- **Found by:** an independent test of accounts and logins.
- **Showed:** The same login worked on a lone pair.
- **Cause:** A mailbox carried an empty password for a member who was shut out, and so also for one who had none.
- **Fix:** A member with no password who may log in is marked so. Tokens work too. The mark lets in, and doesn't shut out, so a command of 1.1.0 that drops it opens nothing.
- **Cost:** A mailbox from before gets the mark at the member's next change, or from `account follow`.
- **Test:** `TestAMemberWithOnlyAnAppPasswordOpensASharedMailbox`.
