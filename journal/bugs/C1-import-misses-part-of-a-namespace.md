# C1: an import left out a public namespace's root, and any namespace with `list = no`, with exit 0

**Fixed.**

- **Found by:** whoever made [the attack on the commands](../checks/attack-commands.md).
- **Showed:** with a real Dovecot, `--namespace Team/` said "up to date" without the mail in `Team` itself. With `list = no` it brought nothing at all, nor did the ordinary run from a second private namespace.
- **Cause:** the import knew only what `LIST "" *` gave, and took only names that begin with the whole prefix.
- **Fix:** a namespace of which that shows nothing is listed by its prefix, and its root is opened. If that has mail, it becomes a folder of its name.
- **Cost:** up to two more commands for each namespace. One that is virtual, and is not `hidden`, is imported too.
- **Test:** the tests marked `Bug C1` (test/clients).
- **Attack:** an unlisted alias of the user's namespace (`alias_for`, not `hidden`) brought every message twice, with exit 0, where 101206c brought it once. Such a folder is now compared with its namesake, and left out if it is the same. `TestAnotherName...`.
