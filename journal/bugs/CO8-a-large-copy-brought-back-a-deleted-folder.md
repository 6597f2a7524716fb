# CO8: a folder that was deleted during a large COPY came back, with a part of the copies

**Fixed.** Found by an independent test of the core.

- **Showed:** both commands got OK on one side, and the folder was back with 27,000 of 30,000 copies.
- **Cause:** `Delete` left the account's batches alone, and mail revives a removed folder.
- **Fix:** the commit orders the two. After it, a DELETE takes the rest of the batch too. Before it, the COPY gets `NO [TRYCREATE]`.
- **Left:** a DELETE on the *other* side takes only the copies that it has seen, as any deletion does, and the rest bring the folder back. Copies that were never made can't be undeleted.
- **Test:** `TestAFolderThatIsDeletedDuringALargeCopyStaysDeleted` (`stories/durability`).
