# LG16: a replaced machine whose disk had died did not name the changes in its stand-in folder

**Fixed.**

- **Found by:** an independent reading of what a lone pair does after a lost disk, shown on real processes.
- **Showed:** its status said to mount the dead disk, or to acknowledge the loss.
- **Cause:** the empty data folder's reason took the place of the other.
- **Fix:** status gives both, and names `twinbox reinstate`, which brings those changes back.
- **Left:** the folder is still read only on a link, so the successor must be stopped for that.
- **Test:** `TestAReplacedMachineWhoseDiskHasDiedNamesItsFolder`.
