# HL1: a survivor that dies in the rebuild loses the flags and deletions that it took alone

**Open.**

- **You see:** After `resume`, recent mail is missing, and status names an `admit --drop-changes`. That brings the mail back, but not the flags, moves and deletions since the first host died.
- **When:** A pair's second host is lost in the minutes between a new side's seating and the end of its rebuild.
- **What to do:** Run that command, and `twinbox loss acknowledge`. Users redo those changes.
- **Found by:** the stories of healing, with real agents. Without the `admit`, 258 acknowledged changes were missing.
- **Cause:** the stand-in has them all. But `Disk.doubts` lets no resumed disk read a stream unasked, as it may have forgotten what it had heard, and an admitted stream gives only its mail.
- **A lead:** the new side's disk still has its seed, which is the survivor's records as of a few minutes before. To go on from that, and read the stream from its position, would lose nothing and need no person.
- **In its way, by reading:** `doubts` has another reason than `resume`. A stream from before the seating names another `PeerBirth`, and a newer disk never knew the runs that would give a drill away. The order could vouch for the survivor's machine instead.
- **Test:** `TestHealingPagesWhenTheSurvivorDiesInTheRebuild` in test/healing, with `-long`, which is expected to fail.
