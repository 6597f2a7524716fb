# KN14: a retry ended twice in a twin that was renamed there and back

**Fixed.**

- **Found by:** an independent check of the promises.
- **Showed:** one side had made Work again, and renamed it twice. After the sides met it had both attempts.
- **Cause:** the two attempts had different identities, and a double is dropped only while both are as they were filed.
- **Fix:** a delivery's only copy has [the delivery's own identity](../repeats-in-doubt.md#one-identity-for-an-only-copy), wherever a script files it. An earlier attempt at that [lost new mail](CT1-a-filtered-repeat-was-lost-after-a-long-partition.md), so it had to wait for CT2's fix.
  That [lost mail too](../a-copy-for-each-folder.md). Now a folder that is made again shares its copy's identity with the first.
- **Test:** `TestARetryIsOneMessageInATwinThatWasRenamedThereAndBack`.
