# L52: a crowd's commands wait behind those that wait for a catch-up

**Fixed.**

- **Found by:** 1,500 logins at once on a side that had just returned, over 80 ms and 256 KiB/s. Half of the accounts had new mail.
- **Showed:** an account with no new mail waited 8.3 s for a command, where fcbe0728 took 1.8 s. In another run, sessions that had logged in a minute earlier waited too.
- **Cause:** a command keeps its place in [the rush](../the-rush.md) while it waits for the peer. Others waited up to 10 s for one, and a session stayed a newcomer until its eighth command, however late that came.
- **Fix:** nobody needs a place during a catch-up or a rebuild. Otherwise the wait for a place ends half a second after a lease's length, and a session is a newcomer only for the lease and 3 s.
- **Left:** the same run then gave 3.2 s, on a busy machine, for some other reason.
- **Tests:** `TestNobodyWaitsForAPlaceInACatchUp`, `TestOnlySomeOfARushWorkAtOnce`, `TestASessionThatCameInAnEarlierRushWaitsForNoPlace`.
