# KN1: a new quota, set while apart, brought back a member whom the other side had removed

**Fixed.**

- **Found by:** an independent test of the known limits.
- **Showed:** After the sides met, the member read the mailbox's new mail.
- **Cause:** One date stood for the quota and all members, so the later line replaced them all.
- **Fix:** Each limit and each member has a dated ruling of its own, like a switch. The sides take the line with the later command, and apply to it the rulings that its side lacked. A removal wins a tie.
- **Cost:** Some 50 bytes of history for each member that a command has changed. A side with 1.1.0 still takes the later line whole.
- **Test:** `TestEachLimitAndEachMemberMergesByItself`.
- **Weighed:** Applying every ruling to the line. An old `--add-member` would then undo a later edit by hand. A lock across both sides would not help while they are apart.
