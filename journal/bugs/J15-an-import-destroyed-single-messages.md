# J15: an import destroyed a message that the source had lost

**Fixed.**

- **Found by:** whoever made [the attack on the commands](../checks/attack-commands.md).
- **Showed:** a source was put back from a backup, gave a UID to new mail, and expunged that. The next run deleted our message of that UID, which was the only copy, and exited with 0.
- **Cause:** that source gives the very answers of one whose user has deleted the message, and an import must follow those.
- **Fix:** as for [a whole folder](L1-source-behind.md), the message still goes, but is not destroyed. A run first saves what it deletes, checked and synced, and names the place, or else leaves the folder as it is and exits with 1. `restore account` reads that copy.
- **Cost:** all that users delete or move at the source between two runs lies in clear text on the machine that imports, until the operator deletes it. Each such message costs a sync, and each such folder a listing of its account and a note. A run that fails after saving saves again. Nobody is told which of the copies matter, as nothing can tell.
- **Test:** the tests marked `Bug J15` (test/clients).
