# Q10: a side that had just started filed a new owner's mail with the name's old owner

**Fixed.**

- **Found by:** whoever made [the attack on the operator's procedures](../checks/attack-operator.md).
- **Showed:** side b was declared gone, ann renamed to anne, and the name given to somebody else. Then b was started beside its peer, on its own machine or on a new one with the old account file.
  The mail for ann that came in its first moments went into Anne's inbox, with no word of it. After a removal it went to the removed account, and status warned.
- **Cause:** logins waited for the peer's news of the accounts after a start, but a recipient that the file had did not. The delivery itself then waited for the link, with the old key.
- **Fix:** after a start, a recipient is looked up again once the peer has been heard, or a lease has passed.
- **Cost:** none that was measured: a start holds deliveries until the link, or for that lease, anyway. The wait is now at RCPT, and Postfix's quota check has it too.
- **Test:** `TestASideThatStartsBesideItsPeerFilesNoMailByAnOldLine` (`cmd/twinbox`).
- **Limits:** as in [L13](L13-name-reused-while-apart.md), a side that was declared gone, can't reach its peer and is sent mail knows of no later rename.
- **Attack:** a first start, and a restart with the peer down or declared gone, hold a delivery for one lease, as at 2fa5c33. New machines with PostgreSQL, MariaDB and LDAP accounts and aliases were run too. Nothing broke.
