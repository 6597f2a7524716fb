# H1: a late disk's move was dropped if the account had been on another pair meanwhile

**Fixed.**

- **Found by:** reading.
- **Showed:** apart, b moved a message and a deleted it. b's disk was replaced, and the account moved to another pair and back. When the disk turned up, the message was dropped in silence. Found by reading [K2](K2-move-on-an-old-disk.md)'s fix.
- **Cause:** the tombstones from which such a move rescues went when the account left. K2's fix names the mail only while the account is away.
- **Fix:** a move carries those tombstones whole, as it does pinned ones.
- **Cost:** the other pair keeps them for good too. A new field in a parcel, which an earlier release passes over.
- **Test:** `TestAMoveOnALateDiskRescuesThoughTheAccountHasBeenAway` (`merge`).
- **Attack:** read, and played by the simulator's moves and late disks. Nothing broke.
