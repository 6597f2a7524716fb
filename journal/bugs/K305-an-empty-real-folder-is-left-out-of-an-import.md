# K305: an import left out a real, empty folder with `\Flagged`

**Fixed.**

- **Found by:** a trial of the journal's suspected bugs on real processes.
- **Showed:** Work/Starred was called virtual, and was missing here.
- **Cause:** an empty folder can't show whose mail it has, and later runs would have followed one that was imported. So each empty one with such a mark was left out.
- **Fix:** an empty one is left out only if it is also under a prefix of the server's own. A folder is judged again at each run until it has brought mail.
- **Test:** `TestAFolderIsVirtualByWhatItShowsAndNotByItsMarks`.
