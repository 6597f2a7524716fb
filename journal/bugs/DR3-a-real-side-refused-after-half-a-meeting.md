# DR3: a real side was refused after one start without its disk

**Fixed,** once both sides run 1.2.0.

- **Found by:** seed 3300341064, and on real processes.
- **Showed:** side a started on an empty folder, and only b stored their meeting. Back on its own disk, a was refused as a spare, and `admit` would drop its deletions.
- **Cause:** an empty folder leaves the witness as it was, so nothing showed that the run which b had met was this machine's.
- **Fix:** b notes that it has met an empty folder (`PeerBare`). Until it hears more than that hello, the disk which that machine's witness knew counts as restored on its own machine.
- **Wrong turn:** the empty folder first noted its run in the witness. `TestDisksThatAreNotMountedCostNothing` wants that left as it was. The next form let a used clone in, in 19 of 8,166 random histories, so the use must be one that the witness knew of.
- **Left:** a side that serves alone once it has its disk back is still refused, as it is then just like such a clone.
- **Test:** `TestARealSideIsNoSpareAfterHalfAMeetingWithoutItsDisk`.
