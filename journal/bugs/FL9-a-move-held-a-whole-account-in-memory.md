# FL9: a move held all of an account's records in memory at once

**Fixed.** It still keeps a note of some 130 bytes for each deleted message, and not the record.

- **Found by:** an independent test of fleets.
- **Showed:** An account of 400,000 messages took the new pair's server past 900 MiB. Once that was cured, 200,000 deleted messages still raised the old pair's peak by 204 MiB, with `GOMEMLIMIT=300MiB`.
- **Cause:** The first pass was one parcel, which was mirrored in one step. Both pairs' lists of deleted mail were read whole, and so were the tombstones.
- **Fix:** Live mail goes in [slices of 4,096 messages](../moves.md#slices), and so do tombstones. The bins are read twice: to choose between the two sides' records, and to send them, 16,384 at a time. The new pair's list comes in pages, and is only ticked off.
- **Cost:** The old side keeps a snapshot of its records for the whole first pass. One that breaks off for over 5 s begins again with an empty copy.
- **Each step,** as the growth of the live heap for 200,000 deleted messages: 190 MB with only the bins streamed; 53 once tombstones were not all decoded first; 40 once their receipts were let go before the bins. The peak of the process rose by 100 MiB then, of which about half is Pebble's cache, as on the side that only answers.
- **A wrong guess:** that the bins were all of it. Tombstones are now kept for 30 days, and each took 900 bytes while the parcel was made.
- **Tried, and not kept:** to send deleted mail as it is read, with no note of each. The two pairs then no longer compared their lists, so a move that tries again sent it all again, and carried no purge.
- **Tests:** `TestSlicesAreSmallAndAddUpToTheAccount`, `TestTombstonesGoInParts`, `TestAMoveHoldsNoRecordsOfTheDeletedMailThatItReads`, `TestAnAccountThatGoesInSlicesKeepsEveryNumber`, and the simulator's moves.
