# DD2: a crowd on the returning side waits over 3 s for its accounts to join

**Partly fixed.** Rank 3.

- **You see:** In the first ten seconds of a catch-up, logins and commands take up to 9 s, and longer on starved cores.
- **When:** Thousands of sessions come to the returning side at once, after hours apart. A partition makes it worse.
- **What to do:** Send clients back to that side once the pair is current.
- **Found by:** `twinlab bench catchup --shape day --full`, where 7,500 sessions move within two seconds.
- **Cause:** each needs its account joined, and those joins take 60 to 70 CPU seconds.
- **Fix:** they cost less, and [begin in order](../the-line-for-joins.md). The longest wait went from 5.7 s to 2.7 and 3.7 on quick, quiet cores. It is 6 to 7 s on slower ones, and 8.5 after a partition (`day-split`).
- **A lead:** join only the folder that is asked for. Or have `/readyz` keep a balancer away until the pair is current.
- **Test:** `TestTheLastOfALargeCrowdIsAnsweredInTime`, which is expected to fail.
