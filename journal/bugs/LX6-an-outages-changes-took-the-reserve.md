# LX6: in an outage, users' changes took a full disk's reserve, and the side then refused the link that would free it

**Fixed.**

- **Found by:** an independent test at the limits, on real processes and an ext4 disk of 600 MB.
- **Showed:** five MOVEs of 50,000 messages took the reserve. The peer came back and was refused, nobody could delete, and the outage's 85 messages stayed on one disk.
- **Cause:** as [LX7](LX7-copies-took-a-full-pairs-reserves.md). Until the peer has a change, it lies in the log and in the outbox.
- **Fix:** the same [ration](../rationing-the-reserve.md). Deletions take room too until the peer has them, so in the last eighth an account with a long backlog makes no more.
- **Cost:** that account's EXPUNGE gets `NO [UNAVAILABLE]` until the peer is back, or other accounts have made room.
- **Test:** `TestChangesLeaveTheEndOfTheReserveForDeletions`, `TestDeletionsThatThePeerLacksLeaveRoomForACatchUp`.
