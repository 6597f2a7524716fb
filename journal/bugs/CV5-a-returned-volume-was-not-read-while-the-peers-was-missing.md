# CV5: a dead volume that was back was never read while the peer's was missing

**Fixed.** It came with [PB10's fix](../away-is-not-gone.md), and was never released.

- **Found by:** an independent test of that fix, on real processes.
- **Showed:** one side's volume died, and the peer's failed during the refill. The first was mounted again, but no FETCH of its mail ever ended.
- **Cause:** three waits in a ring. The search waited for the refill, that for the peer's volume, and its death for the end of the refill.
- **Fix:** the search goes first while the peer lacks a volume. The refill then begins anew, and asks only for what is still wanted. Status says to mount a dead volume until its refill has ended.
- **Test:** `TestADeadVolumeThatReturnsEndsARefillThatWaitsForThePeers`.
