# VT8: a body that was just being listed as damaged passed for repaired

**Fixed.** Rank 3.

- **Found by:** `TestADeadVolumeStandsInForAPeerThatGoesDuringTheRefill`, which once counted 7 repaired bodies for 6, and in none of over 300 repeats. That this is its cause is by reading.
- **Showed:** `twinbox_repaired_bodies_total` counted a repair that had not happened. The body stayed on the list.
- **Cause:** the review opened the bodies' entries, and then the list of losses. A body that was marked and listed between the two was on the list with a sound entry.
- **Fix:** the list is opened first.
- **Test:** `TestABodyThatIsBeingListedNeverPassesForRepaired`. It needs the race too, and failed in one run of five without the fix.
