# N20: After a failover at peak, almost nobody could log in

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Showed:** of 19,000 TLS clients that came to side b, 8 were back after 91 s.
- **Cause:** over the limit on strangers the oldest was evicted, just after its handshake had been paid for.
- **Fix:** [the door](../the-door.md): a crowd waits before it has cost anything, and those who wait for the server are not evicted.
- **Cost:** while all strangers are waiting for the server, newcomers are turned away. In a crowd, a connection's second password waits behind all first ones.
- **Test:** `TestNoHandshakeBeginsWhileEnoughLoginsAreUnfinished`, `TestThoseWhoWaitForTheServerAreNotPushedOut`, and `twinlab bench herd --sessions 19000`.
