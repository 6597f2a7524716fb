# FL9: a move held all of an account's records in memory at once

**Partly fixed.** Live mail goes in slices. The lists of deleted mail are still read whole, and a new pair with 1.1.0 gets one parcel.

- **You see:** A move between pairs takes 1 KB of memory for each deleted message.
- **When:** The account has very much deleted mail.
- **What to do:** Purge that first, or move one such account at a time.
- **Found by:** an independent test of fleets.
- **Showed:** An account of 400,000 messages took the new pair's server past 900 MiB.
- **Cause:** The first pass was one parcel, which was mirrored in one step.
- **Fix:** It goes in [slices of 4,096 messages](../moves.md#slices).
- **Cost:** The old side keeps a snapshot of its records for the whole first pass. One that breaks off for over 5 s begins again with an empty copy.
- **Test:** `TestSlicesAreSmallAndAddUpToTheAccount`, `TestAnAccountThatGoesInSlicesKeepsEveryNumber`, and the simulator's moves.
- **What is left,** with `GOMEMLIMIT=300MiB`: a move of 200,000 deleted messages raised the peak of the old pair's sending side by 204 MiB, and one of 10,000 by 8 MiB. With 400,000 that side reached 513 MiB, and the new pair 268.
- **Tried, and not kept:** to send deleted mail as it is read, 16,384 messages at a time. The peak for 200,000 then rose by 56 MiB. It still grows with the account, as each message is remembered, so that the two sides' copies count once.
  And the two pairs no longer compared their lists, so a move that tries again sent it all again: `TestAMoveSendsDeletedMailOnceAndFollowsAPurge` failed. That comparison is also what carries a purge.
  To compare in slices needs both bins in one order, and each side keeps its own by the time of deletion.
