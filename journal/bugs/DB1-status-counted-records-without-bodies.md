# DB1: status stayed at WARNING while deleted mail was on one disk for minutes

**Fixed.**

- **Found by:** an independent test of the quicker catch-up, on real processes, before any release had it.
- **Showed:** on a narrow link, 40 deleted messages had only one copy for 80 s, and `status` exited with 1. It must be 2 after a minute.
- **Cause:** status compares how many deleted messages each side keeps. [The records now cross first](../bin-records-cross-with-deletions.md), so the counts were equal.
- **Fix:** a side leaves out of its count the records whose bodies it is fetching.
- **Test:** `TestStatusSaysWhenOnlyDeletedMailHasYetToCross` and `TestDeletedMailOnOneDiskIsCriticalAfterAMinute`, which had failed too.
