# J14: after a lost disk, imports took every folder for one that is in use

**Partly fixed.**

- **Showed:** an account was imported, and a machine was replaced. Later runs left out the source's deletions and flag changes in every folder, with a note and exit 0. Nothing was lost.
- **Cause:** a folder counts as unused while its modseq is where the import left it, and the jump after a lost disk moves that.
- **Fix:** whole jumps, and a restamping, don't count as changes.
- **Cost:** none.
- **Test:** `TestBugJ14...` (test/clients). The one for what is left is expected to fail.
- **Left:** the source's new mail can't keep its UIDs, as the lost disk may have shown those. From the next run on, that folder counts as in use.
  A cure was weighed and not built. Each run would have to match the renumbered messages with the source's by their bytes, and delete ours where it finds no match. A wrong match would lose mail, where this only keeps too much.
