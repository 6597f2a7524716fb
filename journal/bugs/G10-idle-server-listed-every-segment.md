# G10: an idle server listed every segment each second

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Showed:** 41% of a core at 300,000 segments.
- **Cause:** the search for missing files listed the folder, and its back-off did not count that time.
- **Fix:** a large folder is listed only once its modification time has changed. See [the upkeep of a large store](../upkeep-of-a-large-store.md).
- **Test:** `TestALargeFolderIsListedOnlyOnceItChanges` (`segment`).
