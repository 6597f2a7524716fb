# E21: a side that woke from a suspend trusted its old lease

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Showed:** b was suspended for 6 s, and mbsync fetched a message from a. As b woke, mbsync found no such message there and deleted its copy. Nothing was promoted, so it never fetched it again.
- **Cause:** the lease counted by the monotonic clock, which stands still in a suspend.
- **Fix:** the lease that a side holds also ends by the time since boot and the time of day. [Three clocks](../three-clocks.md) has the design and its cost.
- **Test:** `clocks_test.go` (`protocol`), and the simulator's `suspends`, which fails at seed 26 without either clock.
- **Left:** a pause that no clock of the machine counts, as under a hypervisor that leaves the time of day to NTP.
