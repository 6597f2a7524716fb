# KN14: a retry ended twice in a twin that was renamed there and back

**Partly fixed.**

- **Found by:** an independent check of the promises.
- **Showed:** one side had made Work again, and renamed it twice. After the sides met it had both attempts.
- **Cause:** the two attempts had different identities, and a double is dropped only while both are as they were filed.
- **Fix:** they have [one identity](../one-delivery-one-identity.md).
- **Cost:** a few lookups for a delivery to a folder that has been made again.
- **Test:** `TestAttemptsThatWereFiledInDifferentWaysAreOneMessage`.
- **Left:** it can still happen beside 1.1.0, in a default folder such as Junk that one side has made again, and for `user+Folder@` if the folder itself is newer than the partition.
