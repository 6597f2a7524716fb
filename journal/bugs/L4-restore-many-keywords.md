# L4: `restore account` failed for good at a folder with over 512 keywords

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** 8 of 10 messages after three runs, and no later folder.
- **Cause:** it obeyed APPEND's limit, and stopped at the first error.
- **Fix:** restored mail keeps its keywords, as moved mail does. A folder that fails, or a body that can't be read, is named and stops nothing else.
- **Cost:** none.
- **Test:** `TestAFolderWithManyKeywordsIsRestored` (test/clients), which now checks the keywords too.
- **Attack:** the code was read for variants, and none was found.
