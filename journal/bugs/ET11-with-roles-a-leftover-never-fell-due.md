# ET11: with etcd's roles, `keep_removed` never erased a move's leftover copy

**Fixed.**

- **Found by:** an independent test of a fleet whose etcd has three members, TLS and roles.
- **Showed:** the account was listed as erased, and the other pair still exported its mail.
- **Cause:** a leftover waits until the owner has erased its copy, as only that knows of a legal hold. No pair may read another's removals.
- **Fix:** the owner says so beside its public keys, in the same transaction. The leftover's record names the owner.
- **Cost:** one key for each erased account that had a leftover.
- **Left:** the leftover of an account whose owner erased it under 1.1.0 needs `account erase`.
- **Test:** `TestTheGuidesRolesLetALeftoverFallDue`.
