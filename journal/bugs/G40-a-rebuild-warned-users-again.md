# G40: a rebuild sent users their quota warnings again

**Fixed**, before any release.

- **Found by:** [the attack on domains](../checks/attack-domains.md).
- **Showed:** a side with an empty disk took 1 KiB for an account that had long been 85% full, and sent "Your mailbox is 80% full". Any such user whose delivery, APPEND or COPY waited for a rebuild or a catch-up could get one.
- **Cause:** the front end read the usage before and after its call. Whatever the peer brought during the call's wait looked like the call's own mail.
- **Fix:** the step that files the mail weighs the account before and after, under its lock (`backend.WithScale`). That also saves each delivery two looks at the account.
- **Tests:** `TestARebuildWarnsNobodyAgain`, `TestCopiesAndMovesWarnTheFoldersOwner`.
