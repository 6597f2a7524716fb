# J21: an old `\Deleted` took mail that `restore account` had brought back

**Fixed.**

- **Found by:** an independent check of the fix for [T11](T11-a-better-disk-doubled-restored-mail.md), by reading.
- **Showed:** mail was restored while its original, marked `\Deleted`, was on a lost disk or a side that was away. The original turned up and took the copy's place, with its mark, so the next EXPUNGE undid the restore.
  So did the mark of an earlier restore's copy, and one that a second late disk brought.
- **Cause:** a deletion is weighed against the stamp of the last restore. The mark was not.
- **Fix:** a mark that was made without knowledge of the last restore is removed, unless the restored copy has one too. The removal has the least stamp that will do, so a client's later mark wins.
- **Cost:** a mark that crosses a restore has to be made again. One with no stamp that comes over the link after its message stays, as a peer on 101206c keeps no stamps.
- **Test:** the tests marked `Bug J21`, and the guard `TestAMarkThatKnowsOfTheRestoreStays` (`merge`).
