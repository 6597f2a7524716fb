# FF7: mail whose deletion a rebuild had presumed returned to a folder that was shared since

**Fixed.** It was what was left of OY1 and OY4.

- **Found by:** an independent test of those fixes.
- **Showed:** a side was restored from an old backup. `undelete` then gave a guest mail that was deleted before the folder was shared.
- **Cause:** such a record has the rebuild's time, which is later than the grant.
- **Fix:** no reader counts as having been able to read it.
- **Test:** `TestMailWhoseDeletionWasPresumedReturnsToNoSharedFolder`.
