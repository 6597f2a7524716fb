# MR3: a replaced machine's snapshot said that it had handed over mail which the pair passed over

**Fixed.**

- **Found by:** an independent test of [DR2](DR2-a-snapshot-with-its-memory.md)'s fix.
- **Showed:** a replaced machine was resumed with its memory, and took a delivery. Its status then said to switch it off, and the pair had no trace of that message.
- **Cause:** DR2's. The first fix lay in the rebuild, which a replaced machine never gets.
- **Fix:** the host has the rule now, and applies it to a replaced machine that is shown to be a copy (`IsCopyTo`).
- **Test:** `TestOnlyARecordProvesThatASnapshotsMailHasBeenHere`.
