# GX1: a full stand-in raised a false loss and the guard, though the folder had brought everything

**Fixed.**

- **Found by:** an independent test of the guard, on real processes.
- **Showed:** a third machine filled up, the folder beside the witness took the rest, and the data disk was lost. All 20 messages came back. But status was critical, and forwarded mail got 451, until `admit --discard`. 1.3.0 said OK.
- **Cause:** [LX10](LX10-a-cut-stream-passed-for-whole.md)'s mark was kept as a loss, whatever else had been read.
- **Fix:** while every answer is with some stand-in, the mark names the folder's stream and its length. The peer lets the mark go once it has taken that stream whole, at that length or more. A folder that is gone, emptied or rolled back does not get there.
- **Not chosen:** comparing positions, as the disk's moves on with syncs that lodge nothing. Nor the witness's word, which passes an emptied folder if the third machine has any stream.
- **Left:** status is critical until the folder has been read. The false alarm stays if the peer restarts between dropping the folder's stream and dropping the mark, or if the lost disk's last run left a mark and lodged nothing in its folder. `admit --discard` ends it. The mark is renewed each second, and only while the third machine answers, so it can't tell of a folder that was rolled back to a later moment.
- **Test:** `TestACutStreamIsNoLossOnceTheFolderHasBroughtTheRest`, and `TestACutStreamIsALossIfTheFolderLacksSomeOfTheRest` for the other way.
