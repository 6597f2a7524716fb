# BW1: after a pause in mid-burst, bodies gave way until the next burst

**Fixed.** Rank 3. 1.1.0 has it too.

- **Found by:** `TestBurstsOfNewWorkArriveWholeAndInOrder`, on a machine that stalled. With pauses of 450 ms, 8 of its 20 cases failed.
- **Showed:** new work had all arrived, yet a backlog of bodies got only what was overdue. On a quiet link that is next to nothing.
- **Cause:** bodies give way for a second after a late report. That was worked out only when a report came. If the late one was the last, nothing ended it.
- **Fix:** the window keeps the time, and compares it with the clock whenever it chooses. With the same pauses, none of 20 cases fails. The flow's other states were already times.
- **Test:** that one, and `TestBodiesGetTheirTurnBackAfterAPauseInMidBurst`, which always fails without the fix.
