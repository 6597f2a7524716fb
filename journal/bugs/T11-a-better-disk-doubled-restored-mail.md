# T11: a better disk doubled mail that `restore account` had brought back

**Open.**

- **Showed:** a pair lost both disks, and an account's later mail was brought back with `restore account`. A disk or backup that had the originals was then put in, and each such message was there twice. Nothing is lost.
- **Cause:** restored mail has new identities, as the old ones may be deleted for good. A better disk hands over all that the pair doesn't know by its identity.
- **Fix:** none. [lost-mail.md](../../docs/runbook/lost-mail.md#mail-may-be-missing) says to look for a better disk first.
- **Cost:** none.
- **Test:** `TestBugT11...` (`moves`, though it needs no fleet), expected to fail.
- **Left:** all of it. It was found last, and no cure was tried. One would be for a restore after a gap to leave a pinned tombstone of the original, which would have to spare a message that the better disk has moved.
