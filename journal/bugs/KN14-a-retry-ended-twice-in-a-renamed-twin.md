# KN14: a retry ended twice in a twin that was renamed there and back

**Open.** A fix was tried, and undone.

- **Found by:** an independent check of the promises.
- **Showed:** one side had made Work again, and renamed it twice. After the sides met it had both attempts.
- **Cause:** the two attempts had different identities, and a double is dropped only while both are as they were filed.
- **Tried:** [one identity](../one-delivery-one-identity.md#a-scripts-copies) for both. That [lost new mail](CT1-a-filtered-repeat-was-lost-after-a-long-partition.md), which is worse.
- **Test:** `test/known/scripts/KN14-a-retry-ends-twice-in-a-renamed-twin.py`, which is expected to fail.
