# E4: a crash of the new pair's home in a move gave the copy other UIDVALIDITYs

**Fixed.**

- **Found by:** the simulator.
- **Showed:** simulator seed 510173367, "a move changed what clients see". No client would have: a real move compares the copies, and starts again.
- **Cause:** home had the copy, and stopped before its verdict had crossed. Its peer then led, and kept the higher UIDVALIDITY of each default folder: the one that it had ready.
- **Fix:** in an account that a move has brought, a default folder's untouched view gives way to the peer's, as it does to an import's.
- **Cost:** none.
- **Test:** the tests marked `Bug E4` in `merge`, and the seed in `lab/sim`.
- **Attack:** nothing was found, by reading only. A view that clients have seen is kept until the peer has absorbed it, and the peer's UIDVALIDITY is then no lower.
