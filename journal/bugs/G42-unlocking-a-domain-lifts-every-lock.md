# G42: unlocking a domain lifted locks that had other reasons

**Fixed.**

- **Found by:** [the attack on domains](../checks/attack-domains.md).
- **Showed:** Lock a stolen account, lock its domain, and unlock the domain. The stolen password worked again.
- **Cause:** An account had one kind of lock, and a pattern only repeated the command for each account.
- **Fix:** A domain's lock is written `lock=domain`, and its commands pass over any other. The history dates both kinds, so a lock by name also stands against a side that had not heard of it.
- **Cost:** A domain that was locked under 1.1.0 must be unlocked name by name.
- **Test:** `TestUnlockingADomainLiftsOnlyTheDomainsLock`.
- **Weighed:** A field of its own. A server with 1.1.0 would ignore that, and let the domain in during an upgrade.
