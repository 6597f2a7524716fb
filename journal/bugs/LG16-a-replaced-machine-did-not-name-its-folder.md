# LG16: a replaced machine whose disk had died did not hand over the changes in its stand-in folder

**Fixed.**

- **Found by:** an independent reading of what a lone pair does after a lost disk, shown on real processes.
- **Showed:** a data disk died in the peer's outage, and the whole machine was replaced. The old one booted, and handed nothing over. A delivery and a deletion stayed in its stand-in folder.
- **Cause:** the peer read that folder only over a link, and a replaced machine only visits.
- **Fix:** it lends the folder at a visit, and the other side reads that as any stand-in. See [last copies](../last-copies.md#the-folder-of-a-dead-disk).
- **Left:** a side of 1.3.0 takes no such visit. The old machine's status names the folder until then.
- **Test:** `TestAReplacedMachineWhoseDiskHasDiedHandsOverItsFolder`.
