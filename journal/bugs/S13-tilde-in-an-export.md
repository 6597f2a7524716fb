# S13: Dovecot could not open an exported folder whose name begins with `~`

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** `NO Mailbox doesn't exist: Work/~old`.
- **Cause:** listescape escapes a `~` that begins a level, and the export did not.
- **Fix:** it is written as `\7e`.
- **Cost:** none.
- **Test:** `TestDovecotReadsAnExportedFolderWhoseNameBeginsWithATilde` (test/clients).
- **Attack:** held: Dovecot read back names with `~`, `.`, `&`, spaces and `cur` (`TestMailSurvives...`).
