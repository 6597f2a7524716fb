# L52: a crowd's commands wait behind those that wait for a catch-up

**Open.** The wait is bounded, and not gone.

- **Found by:** 1,500 logins at once on a side that had just returned, over 80 ms and 256 KiB/s. Half of the accounts had new mail.
- **Showed:** an account with no new mail waited 8.3 s for a command, where fcbe0728 took 1.8 s. In another run, sessions that had logged in a minute earlier waited too.
- **Cause:** a command keeps its place in [the rush](../the-rush.md) while it waits for the peer. Others waited up to 10 s for one, and a session stayed a newcomer until its eighth command, however late that came.
- **Fix so far:** the wait for a place ends half a second after a lease's length, and a session is a newcomer only for the lease and 3 s. The same run then gave 3.3 s, on a busy machine.
- **Left:** those 2.5 s can come on top of a command's own wait, so it can still pass the promised 3 s. The whole cure is to give the place up when a command waits for its account, and not for the lease.
- **Tests:** `TestOnlySomeOfARushWorkAtOnce`, `TestASessionThatCameInAnEarlierRushWaitsForNoPlace`.
