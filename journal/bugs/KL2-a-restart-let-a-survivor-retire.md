# KL2: a restart let a survivor retire beside an unread stand-in

**Fixed.**

- **Found by:** a review of the design, shown on real processes.
- **Showed:** `retire` refused, and after a restart agreed. The successor then doubted the stream.
- **Cause:** only the run that had seen the loss knew that a stand-in was unread.
- **Fix:** the disk's record counts losses until they have been read: see [the guard](../unread-changes.md).
- **Test:** `TestNobodyRetiresOrGivesMailUpWhileAStandInIsUnread`.
