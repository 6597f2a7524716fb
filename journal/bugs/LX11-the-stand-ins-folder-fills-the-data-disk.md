# LX11: a stand-in's folder on the data's own disk fills it, and mail is deferred for the rest of the outage

**Fixed.**

- **Found by:** an independent test at the limits of memory, disks and lines.
- **Showed:** on one disk of 700 MB, every delivery got 452 after 266 messages, with 5 MB of bodies and 249 MB in the stand-in's folder.
- **Cause:** the folder left a tenth of the disk, and the store needs up to an eighth.
- **Fix:** on the data's own device it leaves the store's present reserve as well as that tenth.
- **Test:** `TestAFolderAlsoLeavesWhatItsNeighbourNeeds`.
