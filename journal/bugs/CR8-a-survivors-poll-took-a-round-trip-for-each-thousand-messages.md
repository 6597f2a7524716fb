# CR8: after a lost machine, a poll of a large, busy folder lasted most of the rebuild

**Fixed.**

- **Found by:** an independent test of large rebuilds, on real processes.
- **Showed:** a NOOP on the survivor took 24 s, with 600,000 messages, 100 deliveries a second and a round trip of 60 ms. It takes 4 to 6 s now, on busy cores (two runs).
- **Cause:** it took 37 looks to survey the changes, and 600 to list the flags. Each went ahead of the peer, and so waited until that and the stand-in had heard of the newest mail.
- **Fix:** a look that shows nothing above the modseq at which its command last waited doesn't wait again (protocol/sight.go). See [the decision](../a-rebuild-in-slices.md#a-busy-account).
- **Test:** `TestALongListingOfABusyAccountWarnsASlowPeerOnlyOnce`.
