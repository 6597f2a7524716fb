# MV9: beside 1.3.0, an alias's retry that a script filed comes back after its deletion

**Open.** Rank 2. It is a cost that [MV4](MV4-beside-1.3.0-a-scripts-retry-came-back.md)'s fix chose, and no other fix has been tried.

- **You see:** A deleted message is back, or a moved one is in two folders.
- **When:** One side still runs 1.3.0. Apart, both sides take one delivery for an alias, a script files it outside INBOX, and a client deletes or moves it before they meet.
- **What to do:** Upgrade the second side soon after the first.
- **Found by:** an independent record of dense catch-ups, on real processes.
- **Cause:** 1.3.0 gives that copy the delivery's own identity, and this release names it after its folder. So the deletion of one misses the other.
  To use 1.3.0's identity for an alias would bring back [EL4](EL4-a-linked-pair-dropped-one-aliass-copy.md), which loses mail.
- **A lead:** let a tombstone of either identity delete the other, if that was filed in the same folder. It ends when 1.3.0 no longer links.
- **Test:** its script in test/known, which is expected to fail.
