# KN11: a retry that only one side had filtered ended in two folders

**Fixed.**

- **Found by:** an independent check of the promises.
- **Showed:** both sides filed it in Work, and a client moved one before they met.
- **Cause:** the two attempts had different identities, and a double is dropped only while both are as they were filed.
- **Fix:** a delivery's only copy has [the delivery's own identity](../repeats-in-doubt.md#one-identity-for-an-only-copy), wherever a script files it. An earlier attempt at that [lost new mail](CT1-a-filtered-repeat-was-lost-after-a-long-partition.md), so it had to wait for CT2's fix.
  That [lost mail too](../a-copy-for-each-folder.md). Now only the copy that goes where the mail would with no script has that identity.
- **Test:** `TestARetryThatOnlyOneSideFilteredEndsInOneFolder`.
