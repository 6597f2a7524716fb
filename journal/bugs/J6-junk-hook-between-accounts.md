# J6: the Junk hook never heard of a move between two accounts

**Fixed.**

- **Found by:** whoever made [the attack on the commands](../checks/attack-commands.md).
- **Showed:** a guest moved or copied mail from a shared inbox to their own Junk, or out of a shared Junk. No call was made.
- **Cause:** to the target account that is new mail, like an APPEND, which the hook passes over.
- **Fix:** the session tells the hook which folder it came from. `Deliver-To` is the account that it went to.
- **Cost:** such a command lists the source's folders once.
- **Test:** `TestTheJunkHookHearsOfMovesBetweenAccounts` (test/clients).
- **Attack:** read, and its test repeated. Nothing was found.
