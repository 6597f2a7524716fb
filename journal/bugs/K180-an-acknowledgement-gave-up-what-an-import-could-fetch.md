# K180: `loss acknowledge` gave up mail that an import could have fetched again

**Fixed.**

- **Found by:** a reading of the manual's warnings.
- **Showed:** in a story, the lost mail of an account that was being imported was deleted. A later run of the import undoes no deletion.
- **Cause:** only the manual said to run the import first.
- **Fix:** the command refuses, and changes nothing, while an account with lost mail is being imported. A run without `--more` ends that, and so does the account's first mail of its own.
- **Left:** an account whose last run had ended is not covered.
- **Test:** `TestMailThatAnImportCouldFetchAgainIsNotGivenUp`.
