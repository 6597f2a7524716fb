# V4: `mail expunge` and `restore account` passed over lost mail, with exit 0

**Fixed.**

- **Found by:** an independent check of the operator's tools.
- **Showed:** a message was damaged on both disks, and so hidden. `mail expunge` neither took nor named it, though it comes back with a repair. From a backup of that time, `restore account` said "0 messages restored" (D32).
- **Cause:** both went by the folders' UIDs, and a hidden message has none.
- **Fix:** both name such a message, and exit with 1. `twinbox mail` does so if its size, date and flags meet the conditions.
- **Cost:** a nightly `mail expunge` that meets such a message fails until the loss is repaired or acknowledged.
- **Test:** `TestCommandsNameLostMailThatTheyPassOver` (`clients`). The check's case passes too.
