# K75: a refused deletion was taken for a lock

**Fixed.**

- **Found by:** [the attack on the off-site copy](../checks/attack-off-site.md). It was never released.
- **Showed:** without the right to delete, a follower would never prune, and its log would say `keeping the history`. Erased mail would stay for ever.
- **Cause:** S3 refuses both with 403.
- **Fix:** a refusal counts as a lock only if the object has one.
- **Test:** `TestALackOfRightsIsNotTakenForALock`.
