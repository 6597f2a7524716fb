# DF4: an account that was removed during a fleet's upgrade couldn't be restored

**Fixed.**

- **Found by:** an independent test of the fixes of fleets.
- **Showed:** `account restore` said that the pair may have been broken into.
- **Cause:** a side with 1.1.0 rewrites a removal without the fields that it doesn't know, and the seal's hash covered those.
- **Fix:** they are kept beside the hash.
- **Cost:** none.
- **Left:** a move that 1.1.0 records still drops them from a live record.
- **Test:** `TestASealRestoresWhatTheLastReleaseDropsFromARemoval`.
