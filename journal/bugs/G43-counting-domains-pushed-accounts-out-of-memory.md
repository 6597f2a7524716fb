# G43: counting the domains pushed clients' accounts out of memory

**Fixed**, before any release.

- **Found by:** [the attack on domains](../checks/attack-domains.md).
- **Showed:** with `[quota.domains]` and 100,000 accounts, a side had 177 and 183 MB after its start, against 115 and 123 without.
- **Cause:** the count read each account as a client would, so each stayed in memory, in place of one that a client had used.
- **Fix:** it passes through them, as a catch-up does: 161 MB in both runs.
- **Test:** `TestWeighingAllAccountsKeepsNoneInMemory`.
