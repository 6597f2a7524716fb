# O6: one backup by a clock that was ahead stayed "the newest"

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** a restore from the folder lacked all later mail.
- **Cause:** the newest is found by name, and names came from the clock alone.
- **Fix:** a new backup is never named earlier than the last. If the clock says otherwise, it is named a millisecond after that one, with a warning. To refuse would have left the site with no new backups.
- **Cost:** until the misdated folders are renamed, names don't say when a backup was taken.
- **Test:** `TestTheNewestBackupIsTheLastThatWasTaken`.
- **Attack:** the code was read for variants, and none was found.
