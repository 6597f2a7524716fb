# L10: After `account accept`, a stale replica let the old owner into the new mailbox

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** Each side read its own replica. The one that was behind gave the new account the old owner's id and password, and later advised a second `accept`.
- **Cause:** The new account had no id, and took whichever came next.
- **Fix:** A name's new account notes its earlier owners' ids (`former_ids`), in a lone pair and in a fleet, even if they were erased. An answer with one of those puts it on hold, and plain `accept` refuses that hold. The review's fix asked the database from the command, which may itself reach the stale replica, and which a fleet's command can't do.
- **Cost:** An operator who really gives a new owner the old id must confirm that with `accept --keep-mail`. New fields in the account file, its history and the directory. `--keep-mail` itself notes nothing: both ids are then one person's, so a stale replica costs only another hold.
- **Test:** the tests marked `Bug L10` in test/accounts (two PostgreSQLs) and internal/fleet/directory; rows of `TestReconcile`.
- **Attack:** An owner who was renamed, and then removed, was not among the name's `former_ids`, so a replica from before both gave him the new mailbox. Fixed for a lone pair and a fleet. `accept` in its other cases, and `--keep-mail` beside a stale replica, held on reading: the worst is one more hold.
