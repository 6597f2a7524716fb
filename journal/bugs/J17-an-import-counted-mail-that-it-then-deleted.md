# J17: an import left out mail as being here already, and then deleted it here

**Fixed.**

- **Found by:** an independent check of the commands. We found the second way, by reading.
- **Showed:** a machine was replaced, so a folder's new mail got UIDs of ours. At the source that folder then took the name of one that was in use here. The run left its mail out of the one, and deleted the other, with exit 0.
  No later run brought it, and with `--replace` nothing was saved. So it went within one folder, if the source was put back and then showed such a message again.
- **Cause:** where the source's numbers are in doubt, any message with a UID of ours counted as one that a user had moved, and so as here already.
  That held while such mail was only in folders that are in use. Since [J14](J14-a-lost-disk-put-folders-in-use.md) it is also in those that follow the source's deletions.
- **Fix:** mail in another folder that still follows the source doesn't count, and nor does what the run is about to delete from the folder itself.
- **Cost:** a run may ask for `--replace` where it did not.
  One that finds a folder newly in use has to record that, and so needs both sides even if it brings nothing.
- **Attack:** an independent check found that J14's sum let a folder follow the source again when a user's change was undone, after a run had counted on its mail to stay. A run now clears such a folder's sum first.
  At first it did so only for a folder that held such mail. Another check moved the mail out before the run, and back after it. Now every changed folder loses its sum.
  A third renamed the folder here before the run, and back after it. That takes no modseq, so the next run deleted the only copy, with no fault at all.
  Now a run forgets the modseq too, also for a name that has no folder. So a folder that a run has found renamed no longer follows the source's flag changes and deletions once it is renamed back.
- **Test:** the tests marked `Bug J17` (test/clients).
