# ET8: a router that restarted from its cache gave one account's mail to another

**Fixed.**

- **Found by:** an independent test of a fleet whose etcd has three members, TLS and roles.
- **Showed:** with etcd away, mail for the account `ann+shop` went to Ann.
- **Cause:** the places were saved once a minute at most.
- **Fix:** a name or alias with a `+` ends that pause.
- **Cost:** while many such names change, saving takes up to a fifth of a core.
- **Later:** [KL11](KL11-without-etcd-a-new-plus-account-was-a-detail.md), for a router that never heard of the name.
- **Test:** `TestARouterSavesANameWithAPlusAtOnce`.
