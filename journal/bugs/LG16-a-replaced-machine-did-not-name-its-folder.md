# LG16: a replaced machine whose disk had died did not name the changes in its stand-in folder

**Partly fixed.** Rank 2. Status tells of it, but the mail doesn't come back by itself.

- **You see:** An outage's last changes are missing, and only the old machine's status says so.
- **When:** Its data disk died, with no third machine, and the whole machine was replaced.
- **What to do:** Stop its successor, and run `twinbox reinstate` there. A new disk in the old machine avoids it.
- **Found by:** an independent reading of what a lone pair does after a lost disk, shown on real processes.
- **Showed:** its status said to mount the dead disk, or to acknowledge the loss.
- **Cause:** the empty data folder's reason took the place of the other.
- **Fix:** status gives both, and names `twinbox reinstate`, which brings those changes back.
- **Left:** the folder is still read only on a link, so the successor must be stopped for that.
- **Test:** `TestAReplacedMachineWhoseDiskHasDiedNamesItsFolder`. Its script in test/known requires that the mail comes back, and is expected to fail.
