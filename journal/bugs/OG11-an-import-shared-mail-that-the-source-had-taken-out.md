# OG11: a repeated import gave a new guest the mail that the source had taken out first

**Fixed.** Rank 1. 1.3.0 has it too.

- **Found by:** [an independent test of the guards](../checks/guards-and-tools-tried.md), on real processes.
- **Showed:** a message was read here. At the source a private one was moved out of that folder, which was then shared. The next run kept that message, and carried the right.
- **Cause:** new rights were withheld only from a folder that had had other mail at its first import, and not from one that stopped following the source later.
- **Fix:** a run gives no new reader to a folder that it finds changed here, if that has a message which the source's lacks, and names the right that it has left out.
- **Wrong guess:** that any change here could count. That undid EB3's fix, as its test showed.
- **Cost:** a run lists such a shared folder once more. Messages are compared by size and date, as to read them all at each run would cost too much.
- **Test:** `TestAnImportGivesAFolderThatIsInUseNoNewReader`, and `TestALaterImportSharesNoMailThatHasLeftTheSourcesFolder`.
