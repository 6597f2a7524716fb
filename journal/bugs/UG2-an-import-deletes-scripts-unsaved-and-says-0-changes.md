# UG2: A repeated `import imap --sieve` deletes an account's scripts with no copy and no note, and says "0 changes"

**Fixed.**

- **Found by:** an independent test of `import imap --sieve`.
- **Promise:** D33: a repeated import "saves what it deletes". migrate.md spells that out only for messages and folders, and sieve.md says that a later run follows the source. So the deletion is documented; the missing copy, the silence and "0 changes" are not.
- **Showed:** a first run brings an active script. The source then lists no scripts. The second run turns the script off and deletes it, prints `0 new messages, 0 B, 0 changes`, and exits with 0. `--save-in` stays empty. Here the script was deleted at the source, by ManageSieve; a source that has lost its scripts gives the same empty list, and then the last copy is destroyed.
- **Cause:** `merge.Account.ImportScripts` deletes each imported script that the source lacks, and reports only refusals. `imapimport.job.scripts` doesn't call the `Saver`, and counts nothing. By reading, it also runs before the folders' checks of a source that is behind, so a lagging replica takes scripts back even in a run that then refuses its mail.
- **Fix:** the scripts come after the folders. Those that the source lacks are saved and named first, and each that is deleted or changed is counted. If a folder has failed, none is deleted.
- **Cost:** a run that breaks off among the folders brings no scripts. A script's earlier text is not saved when the source changes it.
- **Test:** `TestAnImportSavesTheScriptsThatItDeletes`.
