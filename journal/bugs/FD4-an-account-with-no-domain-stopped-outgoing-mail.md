# FD4: one account with no domain stopped all outgoing mail while etcd was away

**Fixed.**

- **Found by:** an independent test of the router, with a real Postfix.
- **Showed:** every recipient on another site got `451 Temporary lookup failure`.
- **Cause:** Postfix asks its transport table for `*`, which has the same empty domain as `admin`. So the router asked etcd, and said TEMP.
- **Fix:** that of [FR1](FR1-a-router-deferred-a-lists-mail-for-good.md).
- **Test:** `TestAnswers` (`route`).
