# KN15: a deleted retry came back as its own first attempt

**Open.** A fix was tried, and undone.

- **Found by:** an independent check of the promises.
- **Showed:** only the retry had met a script. Its user expunged it, and the first attempt crossed later.
- **Cause:** the two attempts had different identities, and a double is dropped only while both are as they were filed.
- **Tried:** [one identity](../one-delivery-one-identity.md#a-scripts-copies) for both. That [lost new mail](CT1-a-filtered-repeat-was-lost-after-a-long-partition.md), which is worse.
- **Test:** `test/known/scripts/KN15-a-deleted-retry-comes-back.py`, which is expected to fail.
