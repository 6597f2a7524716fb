# LG1: mail that a script discarded on a lone side was lost with its disk, even under a legal hold

**Fixed.**

- **Found by:** an independent reading of what a lone pair does after a lost disk, shown on real processes.
- **Showed:** none of nine such messages could be undeleted, and status said OK.
- **Cause:** it is made and deleted in one step, and the log leaves out a message that has been deleted since.
- **Fix:** its line crosses whole. Any other message that came and went before it was lodged goes as the bin's record. See [what a stream must bring](../all-of-a-stream.md).
- **Test:** `TestMailThatAScriptDiscardsOutlastsALoneSidesDisk` and `TestAStandInThatCatchesUpGetsTheMailThatCameAndWentMeanwhile`.
