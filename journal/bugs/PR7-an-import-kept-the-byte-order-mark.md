# PR7: `account import` put a byte order mark into the first name

**Fixed.**

- **Found by:** an independent test with real programs and files.
- **Showed:** A pair that joined a fleet deferred that account's mail, and nothing named the cause.
- **Cause:** The import read the lines itself.
- **Fix:** It reads them through `auth.CleanText`, as the server does. So do the logins and the master's password of `import`, and `last-login --import`.
- **Cost:** None.
- **Test:** `TestAnImportReadsAFileAsALonePairDoes`.
