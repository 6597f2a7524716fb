# DR3: a real side was refused after one start without its disk

**Fixed,** once both sides run 1.2.0.

- **Found by:** seed 3300341064, and on real processes.
- **Showed:** side a started on an empty folder, and only b stored their meeting. Back on its own disk, a was refused as a spare, and `admit` would drop its deletions.
- **Cause:** an empty folder leaves the witness as it was, so nothing showed that the run which b had met was this machine's.
- **Fix:** the witness notes the last three such runs apart (`BareRuns`). A disk whose witness has the one that its peer last met counts as restored on its own machine.
- **Test:** `TestARealSideIsNoSpareAfterHalfAMeetingWithoutItsDisk`.
