# F12: a directory that was restored to the middle of a move discarded what the new owner had taken

**Partly fixed.** No mail is discarded, but an outdated copy may be served.

- **Showed:** the move went on, found that the new pair differed, allowed itself `--discard`, and deleted acknowledged mail.
- **Cause:** it took for granted that the new pair held only its own copy.
- **Fix:** the account's facts say whether it is a move's copy that nobody has changed. Only that is mirrored into or dropped, by a restart or a `--cancel`. The operator's `--discard` lapses once it has been used.
- **Cost:** one more change at an account's first use after a move. New fields in a name's fact and in the directory's record. A move that an earlier build began needs `--discard` once.
- **Test:** `TestBugF12...` (`moves`, `merge`).
- **Left:** until the operator uses `--assume`, the old pair serves the copy that it had yet to drop. All that it has heard of the change of owner was in the directory (`TestBugF12ARestoredDirectoryHasNo...`, expected to fail).
  A note in the account's facts would narrow that, but not end it: the old pair can be down when the owner changes.
- **Attack:** a restored directory still destroyed two things. An account with no messages was dropped from its real pair, with its folders, scripts and UIDs.
  And a snapshot from `freeing` dropped an account that had since moved back, new mail and all. A copy now says when it came, later than its source whatever the clocks say, and the later one is never dropped.
  So an empty copy from earlier needs `--discard` too (`TestBugF12ARestoredDirectoryDrops...` in `moves`).
