# C2: an import brought the inbox twice from a Dovecot with `prefix = Mail/`

**Fixed.**

- **Found by:** a real Dovecot.
- **Showed:** with a real Dovecot on a Maildir, each message of the inbox came to `INBOX` and to a folder `Mail`, with exit 0. With sdbox, or `prefix = INBOX/`, it came once.
- **Cause:** the root of a Maildir is its inbox, and Dovecot lists it under the namespace's name too. The fix of [C1](C1-import-misses-part-of-a-namespace.md) compared only folders that were not listed.
- **Fix:** a listed root of a private namespace is compared with the inbox in the same way, and left out if it is the same.
- **Cost:** up to six more commands for each such namespace.
- **Test:** `TestAnInboxThatIsListedTwiceIsImportedOnce` (test/clients). A repeated import into an account that already has the second copy was not tried.
- **Attack:** with mboxes, Dovecot lists that root and then calls it unselectable, so every run brought all mail and exited with 1. That one answer now leaves the root out; any other refusal still fails the import.
