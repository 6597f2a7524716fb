# ET9: a new authority for etcd was never read

**Fixed.**

- **Found by:** an independent test of a fleet whose etcd has three members, TLS and roles.
- **Showed:** the servers dropped off the directory once its certificate had changed.
- **Cause:** `ca_file` was read only at the start.
- **Fix:** it is read for each connection, as the certificate and key are.
- **Cost:** none.
- **Test:** `TestANewAuthorityForTheDirectoryNeedsNoRestart`.
