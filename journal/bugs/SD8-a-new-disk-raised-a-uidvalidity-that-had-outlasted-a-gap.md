# SD8: a new disk changed the UIDVALIDITY of an account that had come through an earlier double loss

**Fixed,** once the side with the new disk is upgraded.

- **Found by:** the simulator, in seed 2892 and 6 of 5,000 fresh ones, once a fault's excuse ended with the fault. `expectSame` had known of it, and excused it.
- **Showed:** The sides meet with no sound disk, and an account that one of them has whole keeps its UIDVALIDITYs. At any later loss of one disk, its five default folders get new ones, and all its clients fetch them again.
- **Cause:** That meeting raises the pair's `Base`, and not the account's. An empty disk begins each account from the pair's, and hands over its default folders' names with those higher values.
- **Fix:** An account that is to be rebuilt, and has shown nothing, takes its `Base` from the sound side's bid (`Ledger.TakeBase`).
- **Left:** by reading, a name that the new disk has stored before that bid keeps the higher value.
- **Test:** `TestANewDiskRaisesNoUIDValidityThatHasOutlastedAGap`. `expectSame` has lost its excuse.
