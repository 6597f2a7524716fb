# ET5: a compaction in a freeze passed for a restore

**Fixed.**

- **Found by:** an independent test of a fleet whose etcd has three members, TLS and roles.
- **Showed:** after a clerk had been away, the owner deferred the mail until the account was reopened.
- **Cause:** any gap in the history since the freeze counted as a restore, so the seal stayed.
- **Fix:** a restore is told by its jump in the revision, as it is everywhere else.
- **Cost:** a restore with a far smaller bump than the manual's is no longer noticed here.
- **Test:** `TestOnlyAFreezeWithAnUnbrokenHistoryIsKnownToHaveChangedNothing`.
