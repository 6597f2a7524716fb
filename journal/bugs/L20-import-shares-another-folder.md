# L20: a repeated import shared a folder that it never brought

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** a guest read a private folder that had taken the name of an imported one.
- **Cause:** rights were imported by name.
- **Fix:** `Arrival.Folder` keeps the imported folder's identity, and no other gets rights. A note says so. Nor do rights follow a source that the import has refused.
- **Cost:** a new field on disk and on the link.
- **Test:** `TestAnImportSharesNoFolderThatItHasNotBrought` (test/clients).
- **Attack:** the code was read for variants, and none was found.
