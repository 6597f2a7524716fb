# ST12: after a repair and a restart, the old copies were never collected

**Fixed.**

- **Found by:** an independent test of storage.
- **Showed:** a volume was away for 10 s, and its side fetched that mail again. With the volume back and a restart, the side kept both copies, and deferred all mail.
- **Cause:** a repair left the old copy's line in its segment's table of contents, and noted that only in memory.
- **Fix:** the batch that writes the new entry deletes the old line, and its segment's count. Keeping the doubts on disk would have needed a new kind of key.
- **Cost:** a lookup for each new body that the filter can't rule out, which is all of them until the filter is filled. Copies that an earlier release left behind still wait for a scrub.
- **Test:** `TestTheCopyThatARepairReplacedIsCollectedAfterARestart`.
