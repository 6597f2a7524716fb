# L3: following status's first advice removed a renamed account's mailbox

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** The database renamed ann and gave the name to another. `account accept` then removed her mailbox.
- **Cause:** The hold was `other-id`, though the owner's id was still listed.
- **Fix:** `accept` refuses, with the right advice, while the owner's id is listed under another name (`renamed`), or the name has another account's id, as from a stale replica (`others-id`). Status names `remove` only for mail that is to go, and says to put the names back where `rename` refuses.
- **Cost:** Format: one more hold. Two accounts still can't swap names.
- **Test:** the tests marked `Bug L3` in `test/accounts`; three cases of `TestReconcile`.
- **Attack:** `account accept` of a renamed account's new name made an empty account, which kept the rename from that name for good. It now refuses a name that has had no owner (`TestAcceptingARenamed...`, against PostgreSQL).
