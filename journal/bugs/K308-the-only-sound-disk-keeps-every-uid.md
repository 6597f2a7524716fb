# K308: in a rebuild, status says that the only sound disk "keeps every UID"

**Fixed.**

- **Found by:** a reading of status and the runbook, shown on real processes.
- **Showed:** with a new disk there, 17 of 30 messages were left.
- **Cause:** that row went by the witness alone.
- **Fix:** it says "would lose mail" while the peer is being rebuilt, and still lacks some.
- **Test:** `TestTheOnlySoundDiskOfARebuildIsSaidToBeNeeded`.
