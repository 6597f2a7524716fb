# K171: `export --deleted` writes nothing, and exits with 0, if the link ends as it starts

**Fixed.**

- **Found by:** [a reading of the catch-up](../checks/the-catch-up-read.md), shown later on real processes.
- **Showed:** 30,000 messages were deleted on both sides while apart. The link ended just after the export had read the peer's list, and it wrote none of them. That breaks D51 and D63.
- **Cause:** the bins were read twice: to choose a record of each message, and to fetch it. The chosen ones were the peer's, and their absence passed for "this side's only". `undelete --alone` had the same lines.
- **Fix:** `Bins.ReadAll` reads each bin once, this side's first. The server also tells the command if it could not hear its peer, or a lost disk's stand-in. The export is then written, marked as incomplete, and exits with 1.
  Two more commands had that kind of mistake: a purge passed over a failed step in a bin, and `restore account` counted a script that was refused as restored.
- **Cost:** one account's export from a side that is apart exited with 0, and a warning. It needs `--apart` for that, as `--all` does.
- **Test:** `TestAllOfThisSidesDeletedMailIsReadWheneverTheLinkEnds`, `TestMailThatHasNotCrossedIsNotTakenForDeleted`, `TestARestoreThatLeavesOutAScriptFails`.
