# K78: an erased account could be restored only with the whole pair

**Fixed.**

- **Found by:** [the attack on the off-site copy](../checks/attack-off-site.md).
- **Showed:** after an erasure `restore account` said `no such account`, and after `account add`, that the copy `holds no mail` of it. The only way back was to roll back every account. Ordinary backups take the same path.
- **Cause:** a name's next owner has another key, and the command looked only for that. As a default that is right.
- **Fix:** `restore account --key` names the account that the mail is from. The refusal points to it.
- **Test:** `TestAnErasedAccountComesBackWithoutARollback`.
