# J14: after a lost disk, imports took every folder for one that is in use

**Partly fixed.**

- **Showed:** an account was imported, and a machine was replaced. Later runs left out the source's deletions and flag changes in every folder, with a note and exit 0. Nothing was lost.
- **Cause:** a folder counts as unused while its modseq is where the import left it, and the jump after a lost disk moves that.
- **Fix:** whole jumps, and a restamping, don't count as changes. The source's new mail can't keep its UIDs, as the lost disk may have shown those, so the import numbers it itself.
  Later runs pair it with its originals, by its identity or else by its bytes. What has none left is [saved](J15-an-import-destroyed-single-messages.md), and then deleted.
- **Cost:** two fields in an import's request. The first run after a lost disk writes a record for each folder.
- **Test:** `TestBugJ14...` (test/clients). The two for what is left are expected to fail.
- **Attack:** a second lost disk put a folder in use, if no run had had anything to do there since the first. Each run now notes the jump.
- **Left:** those UIDs, so the checker still finds D33 broken after a lost disk. To keep them could give one UID to two messages.
  And two lost disks with no run between them. Each restamping takes a modseq, and a view remembers only the last, so two look just like one and a user's change. To follow the source then could undo that change.
  A restamping by a whole jump would leave no trace, but would go beyond the modseqs that the next lost disk's jump allows for.
