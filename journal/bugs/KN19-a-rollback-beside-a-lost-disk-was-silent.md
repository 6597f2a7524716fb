# KN19: a rolled-back machine beside a new disk had lost mail, and status said OK

**Fixed,** once both sides run 1.2.0.

- **Found by:** a check of the stated limits against the promises.
- **Showed:** machine a went back to a copy, and b got an empty disk. Mail that both had stored was gone, and `loss` listed nothing.
- **Cause:** b's witness didn't say how far a had got.
- **Fix:** it does now. A disk that lacks that position is old, so the meeting is a gap, and status is critical. Only the witness of a's own peer counts, as a spare's may know of a drill.
- **Cost:** some 20 bytes in the witness.
- **Left:** with b's witness lost too, nothing knows.
- **Test:** `TestALostDisksWitnessGivesARolledBackPeerAway`.
