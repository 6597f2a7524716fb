# FH16: `side move` makes UIDs jump, and renumbers mail

**Fixed.**

- **Found by:** an independent reading of the healer, shown on real processes.
- **Showed:** about one move in seven left a gap of 65,536, and that second's mail came again under new UIDs.
- **Cause:** a move counted as a person's word that the side was gone. So the successor was seated as soon as the old side had retired, before the peer had heard that.
- **Fix:** for a side that has retired, the healer waits for the peer's word, the grace, or `host lost`.
- **Cost:** up to a second for each move.
- **Test:** `TestASuccessorIsSeatedOnlyOnceThePeerHasHeardOfTheRetirement`.
