# B22: one redirect that the relay was slow over held up all others

**Fixed.**

- **Found by:** an independent check of the front ends.
- **Showed:** the relay took 12 s over a recipient of Ann's. Bob's redirect waited 11.5 s, though seven connections were free. Nothing was lost.
- **Cause:** the sender looked for new posts only once all that it had found were done.
- **Fix:** it goes on looking, and passes over those that a connection has in hand. Bob's now takes 0.03 s.
- **Cost:** none. Eight slow posts still take all connections. And if a new connection fails meanwhile, the next try waits until the slow post is done, as before.
- **Test:** `TestASlowPostHoldsUpNoOtherAndIsSentOnce` (`internal/frontend/sieve/relay`).
