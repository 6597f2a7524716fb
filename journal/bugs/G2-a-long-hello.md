# G2: after very many starts, the sides never linked again on a narrow link

**Fixed.**

- **Found by:** measuring a cost.
- **Showed:** in measuring [Q3](Q3-a-snapshot-behind-many-starts.md)'s cost. After 40,000 starts of one side, a day of restarts under systemd, the sides had no link after five minutes at 1 Mbit/s. At 128 kbit/s, 5,000 were enough.
- **Cause:** a hello has an item for each start of either side, and a greeting had at most about 10 s, however long the hello. Q3's fix made that list about half as long again.
- **Fix:** a side that is alone gives a greeting one more second for each 4 KiB of the longer hello. It serves meanwhile.
- **Cost:** none for a hello under 4 KiB. A longer one gives a greeting that is stuck that much longer too.
- **Test:** `TestSidesThatHaveStartedVeryOftenLinkOnANarrowLink` (`stories`).
- **Attack:** only read, with no finding. Its test fails without the fix.
- **Limit:** a frame's 64 MiB, by the measured growth at about 1.6 million starts. That was not tried.
