# EB3: after a new UIDVALIDITY, an import withholds the rights to a folder that has only the source's mail

**Fixed.** Rank 3. Found by an independent test of the fixes of volumes, full disks, backups and imports, at cc496bff.

- **Promise:** migrate.md: the import carries the rights. D63: the operator is told the facts.
- **How it shows:** After a run, a user reads a message of Team here. The source gives Team a new UIDVALIDITY, as when it rebuilds an index, and adds a guest. The next run gives the guest nothing. Its note says that Team "has had mail that is not from that folder at the source". That is false: the run has just matched its only message by its bytes.
- **Cause:** `Account.Import` (core/merge/import.go) sets `MixedFolder` for any folder that is not `untouched`. One flag is enough. By reading, no later run clears it.
- **1.1.0:** holds. It came with ded818d0.
- **Fix:** if the sender has found the bytes of all of the folder's messages in the source's folder, the batch has their sum. The server checks in the same step that the folder has just those, and then sets no mark.
  Otherwise the right is withheld as before, and the note names `twinbox acl`.
- **Cost:** none. A home side with 1.1.0 ignores the sum.
- **Test:** `TestAnImportSharesAFolderInUseThatHasOnlyTheSourcesMail`.
