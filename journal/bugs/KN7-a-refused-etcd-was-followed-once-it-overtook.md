# KN7: an etcd that was restored without a bump was followed once it had overtaken the copy

**Fixed.**

- **Found by:** a check of the known issues.
- **Showed:** a locked user logged in, and status said OK.
- **Cause:** the watch went on from the copy's revision, in another history.
- **Fix:** before each watch, the copy is compared with what the directory had at that revision. Servers and routers refuse one that differs, and store that. Status is critical until etcd is restored with the bump. See [what the directory knows](../what-the-directory-knows.md).
- **Cost:** one read of the whole copy after each start or lost connection.
- **Left:** a side that is away until etcd has also compacted sees only a compaction. It loads afresh and defers the names that vanished, but claims nothing.
  The other copies, which are loaded afresh and never refuse, are now [compared by their ends](../a-crowd-at-the-directory.md#knowing-the-history-without-reading-it).
- **Test:** `TestACopyRefusesAnotherHistoryThatHasOvertakenIt`.
