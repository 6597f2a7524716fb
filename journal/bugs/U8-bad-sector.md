# U8: in a recovery, a bad sector cost the sound records before it

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** a body was lost though all its bytes could be read.
- **Cause:** measuring a record reads beyond its end.
- **Fix:** segments, logs and the outbox are read sector by sector around an error, with zeros for what can't be had (`disk.Gleaner`). Checksums and the hash still decide.
- **Cost:** none.
- **Test:** `TestABadSectorCostsARecoveryOnlyTheMailThatLiesInIt`.
- **Attack:** read, and its tests repeated; nothing found.
