# KC3: a healthy side refused moves to a shared folder while its peer was filled

**Fixed.** It came with H7's second fix.

- **Found by:** an independent test of the core.
- **Showed:** behind a rebuild at 2 Mbit/s, five of ten such moves got `NO [INUSE]`.
- **Cause:** a claim crosses in order with the account's other messages, and any claim that lapsed refused its MOVE.
- **Fix:** one that was made with over 256 of the account's changes not agreed, or with a long snapshot owed, lets the MOVE go on when it lapses. Behind a backlog or a snapshot that takes `peer.wait`, as in 1.1.0. A claim of the peer's that has been heard still refuses it.
- **Not chosen:** making no claim then. The later parts of a large MOVE would go unclaimed on a sound link.
- **Cost:** rival moves can make two copies in such an account, which limit 6 states.
- **Test:** `TestAClaimThatLapsesBehindTheAccountsRecordsRefusesNoMove`.
