# J11: a restore could put mail where no client or export found it

**Fixed.**

- **Found by:** whoever made [the attack on the commands](../checks/attack-commands.md).
- **Showed:** `restore account --into` took any name, such as one with a carriage return from a script, and exited with 0. No client can open that folder, and a second restore found nothing missing.
  An export wrote the mail of a folder named `/` beside the account's directory, and not in it.
- **Cause:** only IMAP and Sieve checked a new name. In a Maildir that name is spelt `..`.
- **Fix:** `--into` takes only what CREATE would, and the export escapes that name.
- **Cost:** none.
- **Test:** the tests marked `Bug J11` (test/clients, ops/maildir).
