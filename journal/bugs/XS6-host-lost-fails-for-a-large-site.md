# XS6: `host lost --site` fails for a site of over 128 hosts

**Fixed.**

- **Found by:** a check of what is assumed of etcd, systemd and Linux, on real processes.
- **Showed:** etcd refused the transaction, and none was marked.
- **Cause:** all wishes went in one.
- **Fix:** they go in several, each guarded by the last.
- **Test:** `TestALargeSiteIsWishedLostAtOnce`.
