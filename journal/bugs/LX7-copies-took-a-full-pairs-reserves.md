# LX7: on a full pair, COPY took the reserves, and the sides parted for good

**Fixed.**

- **Found by:** an independent test at the limits, on real processes and two ext4 disks of 560 MB.
- **Showed:** once deliveries were deferred, each COPY of 50,000 messages still got OK, until the disk had no room at all. The next hung, the sides parted, and SELECT and EXPUNGE were refused.
- **Cause:** only bodies were held to the reserve. A change that stores none was refused only in Pebble's last log, and a side in that state refuses the link too.
- **Fix:** each change that can still be refused passes [a ration](../rationing-the-reserve.md), by its purpose. A large COPY claims its room while it is staged, as it can't be refused half way.
- **Cost:** on a disk that already defers mail, flags, moves and new folders get `NO [UNAVAILABLE]` sooner. With room, a change costs a few atomic loads more.
- **Left:** the peer's changes are not rationed. A side whose peer has a much larger disk can still lose its reserve to them, and then needs more space.
- **Test:** `TestChangesLeaveTheEndOfTheReserveForDeletions`, `TestALargeCopyIsRefusedUnlessAllOfItFits`.
