# E7: an import that was run again after a lost disk doubled part of a batch

**Fixed.**

- **Found by:** whoever made [the attack on the merge](../checks/attack-merge.md).
- **Showed:** in a scratch act of the simulator that imports through cuts, crashes and lost disks. Home's disk was lost when some of a batch's messages had crossed. The next run brought those again, and exited with 0.
- **Cause:** the record of how far a folder has got crosses last. The import found the messages' identities taken, and made others.
- **Fix:** a message that is alive under the identity that the import would give it is that message. It gets the source's UID if the folder can still keep those.
  Where the importer has counted messages by their bytes, as after a source was put back, its word stands.
- **Cost:** none. One that a user has deleted between the two runs comes again, as its tombstone can't be told from that of a folder which an import has replaced.
- **Test:** `TestAnImportThatIsRunAgainAfterALostDiskDoublesNothing` (`merge`), which cuts the log at every line.
