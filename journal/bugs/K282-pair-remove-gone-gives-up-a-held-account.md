# K282: `pair remove --gone` gives up a held account while a side runs

**Fixed.**

- **Found by:** a trial of the journal's suspected bugs on real processes.
- **Showed:** with one side down, `pair remove --gone` forgot a removed account that was under a legal hold.
- **Cause:** a side that is alone can't consent, and said nothing. That passed for a pair that is gone.
- **Fix:** it refuses if it has any mail, or a stand-in that is unread.
- **Left:** a side that can't reach etcd can't be told from one that is gone.
- **Test:** `TestAPairIsNotGoneWhileOneSideRunsWithMail`.
