# OP3: `mail expunge` acted on an outdated list

**Fixed.**

- **Found by:** an independent test of the operator's commands.
- **Showed:** mail that a user had just flagged was purged by `--no-flag '\Flagged'`, and mail that they had just moved was listed as purged, and stayed.
- **Cause:** the command read a batch's entries, then their bodies, and then changed them by UID alone. It listed what it had found, and not what it had changed.
- **Fix:** `merge.Sift` tests the conditions again on the facts, inside the change, for `move`, `expunge` and `--purge`. Only what it took is listed. A message that has moved to another of the named folders is a problem, with exit code 1. So is one that its user deleted before a purge got to it, and a folder that has been renamed.
- **Cost:** two lookups for each message.
- **Test:** `TestACommandTakesOnlyWhatMeetsItsConditionsAtThatMoment`.
- **Left:** a message that is moved into a folder which the command has passed, before the command has seen it, is neither taken nor named.
