# CO2: two imported folders brought one UIDVALIDITY to one name

**Fixed.**

- **Found by:** an independent check of the promises.
- **Showed:** the old server had given two folders one UIDVALIDITY. Apart, each side renamed one of them to `Old`, and UID 1 there named two messages.
- **Cause:** a renamed folder kept any UIDVALIDITY outside the shared lane, as ours are unique there. Imported ones are not.
- **Fix:** it gets a new one if another folder has that value, or was imported with it. The first half alone is too little: each side may have renamed the other folder before.
- **Cost:** clients fetch such a folder again after its first rename.
- **Test:** `TestImportedFoldersBringNoSharedUIDValidityToOneName`.
