# J13: a broken connection made an import ask for `--replace`

**Fixed.**

- **Found by:** whoever made [the attack on the commands](../checks/attack-commands.md).
- **Showed:** a source that hung up at the first EXAMINE was "not the mailbox that was imported before", with "0 messages". The operator was told to turn off every check.
- **Cause:** a folder that couldn't be opened counted as empty.
- **Fix:** the run then fails with that folder's error.
- **Cost:** none.
- **Test:** `TestABrokenConnectionIsNoReasonToReplace` (test/clients).
