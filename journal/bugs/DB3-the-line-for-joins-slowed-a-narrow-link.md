# DB3: the line for joins made clients wait four times as long on a full link

**Fixed.**

- **Found by:** an independent test of the quicker catch-up, on real processes, before any release had it.
- **Showed:** at 100 Mbit/s, 2,500 clients on the returning side waited 1.7 s at the median, against 0.4 s with no line. Through 2 Mbit/s the last waited 12.7 s, against 5.5.
- **Cause:** [the line](../the-line-for-joins.md) had four places for each core, each for up to 200 ms. That suits joins that wait for cores. These waited for the link.
- **Fix:** places are so many, and lapse so soon, that 2,000 clients a second get through on any machine. **The cost:** where joins are slow for other reasons, a client may still wait 0.5 ms for each that is ahead of it. On few cores the line holds little back.
- **Test:** `TestJoinsThatWaitForADiskHoldUpNobodyInTheLine`.
