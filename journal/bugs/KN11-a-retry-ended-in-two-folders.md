# KN11: a retry that only one side had filtered ended in two folders

**Open.** A fix was tried, and undone.

- **Found by:** an independent check of the promises.
- **Showed:** both sides filed it in Work, and a client moved one before they met.
- **Cause:** the two attempts had different identities, and a double is dropped only while both are as they were filed.
- **Tried:** [one identity](../one-delivery-one-identity.md#a-scripts-copies) for both. That [lost new mail](CT1-a-filtered-repeat-was-lost-after-a-long-partition.md), which is worse.
- **Test:** `test/known/scripts/KN11-a-retry-ends-in-two-folders.py`, which is expected to fail.
