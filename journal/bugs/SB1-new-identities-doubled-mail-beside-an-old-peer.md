# SB1: beside 1.1.0, a retry doubled mail that both sides had filed alike

**Fixed.** It came with the fix for KN11.

- **Found by:** an independent test of the fixes for retries.
- **Showed:** in a mixed pair, each side took an attempt for `user+Lists@`, and a user moved or deleted one. The other stayed.
- **Cause:** the two releases gave that copy different identities.
- **Fix:** a side keeps 1.1.0's identities until it has met a peer with protocol 14.
- **Cost:** KN11, KN14 and KN15 remain until then.
- **Test:** `TestBesideAnOlderPeerACopyIsNamedAfterItsOwnFolder`.
