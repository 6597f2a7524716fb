# ET4: with the manual's roles, a server's commands couldn't find its own accounts

**Fixed.**

- **Found by:** an independent test of a fleet whose etcd has three members, TLS and roles.
- **Showed:** `quota`, `inspect`, `export` and others ended with "permission denied".
- **Cause:** `PairOf` began with `former/`, which no role may read.
- **Fix:** it begins with the key's place.
- **Cost:** none.
- **Left:** an earlier owner of a reused name needs etcd's `root`.
- **Test:** `TestTheGuidesRoles`.
