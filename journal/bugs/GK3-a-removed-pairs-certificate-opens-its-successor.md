# GK3: a removed pair's certificate opens a new pair of the same name

**Fixed.**

- **Found by:** an independent check of the guards, on real processes.
- **Showed:** it read the new accounts' password hashes, and could write the keys that routers trust.
- **Cause:** only a sweep revoked it, once a minute, and only while the name had no order.
- **Fix:** `pair remove` revokes it, and deletes the pair's own settings. `pair add` and `pair adopt` revoke any that is left before they write an order.
- **Left:** etcd's users for a pair that only ever ran by hand are the operator's to delete.
- **Test:** `TestAPairsCertificateEndsWithItsKeyAndWithThePair`.
