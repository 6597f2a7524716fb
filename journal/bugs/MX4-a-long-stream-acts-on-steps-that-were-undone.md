# MX4: a long stream acts on steps that were undone later in it

**Open.** Rank 2. No fix has been tried.

- **You see:** One of a delivery's two copies is gone, or a deleted folder is back. Status is OK.
- **When:** In a busy split brain, a client undid a move or a RENAME, and its side's disk was then lost.
- **What to do:** Copy the message again, or delete the folder again.
- **Found by:** an independent test of the fixes to the merge.
- **Cause:** by reading: `intake.flush` (replication/lodging) calls `merge.LookAhead` for each 16 MB of lines. A line on one side of that boundary is not superseded by one beyond it. The simulator looks over the whole stream, so it can't find this. It is what MV1 and MV3 left.
- **A lead:** put off `giveWayTo` and a RENAME's rescue until the stream has been read. Let the simulator flush at random.
- **Test:** its script in test/known, which is expected to fail.
