# UP4: Dovecot's virtual folders were imported as real ones

**Fixed.**

- **Found by:** an independent test of imports.
- **Showed:** `virtual/All` took an account from 61% of its quota to 123%, and its next delivery bounced.
- **Cause:** every folder of a personal namespace was taken.
- **Fix:** one with `\All`, `\Flagged` or `\Important` under a parent other than INBOX, or in a namespace called `virtual`, is left out and named, if the source's other folders have all of its mail. That goes by the bytes: size and date [did not suffice](FB4-an-import-takes-a-real-folder-for-a-virtual-one.md). Comparing with our own folders was rejected: one delivery during the run would have doubled the account. If a folder can't be read, the virtual one fails.
- **Cost:** each run reads such a folder's mail twice.
- **Test:** `TestAVirtualFolderIsImportedOnlyIfItHasMailOfItsOwn`.
- **Left:** one whose mail an earlier run has brought goes on following the source.
