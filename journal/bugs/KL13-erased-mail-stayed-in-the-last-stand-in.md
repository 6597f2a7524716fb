# KL13: erased mail stayed in the last stand-in

**Fixed.**

- **Found by:** a review of the design, shown on real processes.
- **Showed:** status had no pending erasure, and `last_stand_in` kept 1.5 MB of that account, sealed.
- **Cause:** only a writer dropped its side's streams, and that place has none.
- **Fix:** its reader drops them, on the same terms. An erasure waits for that.
- **Test:** `TestASideDropsItsStreamsAtTheLastStandIn`.
