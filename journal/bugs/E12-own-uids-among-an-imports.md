# E12: a side that was alone issued UIDs which an import had given to other mail

**Fixed.**

- **Found by:** a test for another bug.
- **Showed:** in a test for [E11](E11-a-lost-disks-import-numbers-reused.md), with no disk lost. The link ended when a batch's numbers had yet to cross. A client opened the folder on the other side, which numbered its mail from UID 1025.
  Home, and the source, had other messages under those UIDs, until the next join took them all back. That took a source with UIDs above 1024.
- **Cause:** the sides' lanes keep their own UIDs apart, but the source's keep to no lane.
- **Fix:** a side that may lack its peer's views numbers above the source's UIDNEXT, as the import has announced it.
- **Cost:** none beyond E11's.
- **Test:** the tests marked `Bug E12` (`merge`).
- **Attack:** as for E11. New mail that home takes alone, after an import has broken off, now gets a UID above the source's. The rest of that folder is then renumbered, as it was before. After a whole import nothing differs.
