# H7: a message that both sides move at once, to different accounts, ends in both folders

**Open.**

- **Showed:** two sessions, one on each side, move one message to different folders, at least one in another account. Both get OK, and both folders have it. On a linked pair that takes two commands within about a round trip: 46 of 50 pairs that were sent together.
  On one side, or within one account, none of 50 did. One Dovecot server doubles such moves too, within an account as well, in 2 to 4 of 50.
  [The manual](../../docs/shared-folders.md) has always said so, but D27 says "doubles nothing" with no such limit. Nothing is lost, and no folder has it twice.
- **Cause:** each side decides a MOVE by itself. Within an account the later move wins in the merge. A message in another account has a new identity in another log, and no merge sees both.
- **Tried:** two designs, neither of them built. Dropping one copy afterwards can lose the mail: its readers may have deleted the other as a double, and no step spans two accounts to notice that. [E3](E3-drop-of-the-last-copy.md) and [H3](H3-double-in-a-parted-twin.md) lost mail so within one.
  Letting only the account's leader decide, as for a conditional STORE, is safe. But every MOVE on the other side would need it, as any may be the rival, and would cost a round trip, a new request on the link, and a `BYE` if that breaks. It does nothing for sides that are apart, which must both accept the command.
- **Cost:** none.
- **Test:** `TestBugH7...` (`node`), expected to fail. The test beside it holds that nothing is lost.
- **Left:** all of it. Keep clients on one side.
