# G4: one read of a body that failed cost its message the UID

**Fixed.**

- **Found by:** whoever made [the attack on storage](../checks/attack-storage.md).
- **Showed:** a single EIO, as the peer fetched new mail, made that "lost on both sides". It was hidden, and came back 16 s later under a new UID. On a side that was apart, it stayed hidden until the link or a scrub.
- **Cause:** [S1](S1-one-failed-read.md) had the metadata's reads repeated before they count as damage, but not those of bodies.
- **Fix:** they are too, and so is the opening of their files: five tries in 110 ms. A disk that fails for longer still counts as damaged.
- **Cost:** a bad sector is read five times before the peer is asked.
- **Test:** `TestAReadThatFailsForAMomentCostsNoUID` (`stories`).
- **Attack:** reads that fail for longer, on one side or both, cost a UID but no mail, in [G5](G5-hidden-for-good.md)'s random stories.
