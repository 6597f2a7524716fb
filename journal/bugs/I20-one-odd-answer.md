# I20: one odd keyword, name or message stopped an account's import

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Showed:** Exit 1, and no mail, from servers with common quirks.
- **Cause:** The IMAP library hung up at any answer outside the grammar, and the import never connected again.
- **Fix:** [A lenient client, and a record of what was left out](../odd-sources.md).
- **Test:** test/clients/import_quirks_test.go.
