# AC17: no quota warning came if both sides took mail as the account passed the level

**Partly fixed.** Rank 3. Sides that pass a level together while they are apart still send no warning, and the user gets only the ALERT. In test/known, `AC17-no-quota-warning-when-sides-pass-a-level-apart.py` shows that. Several messages on each side in the same two seconds may do the same, which has no script.

- **Found by:** an independent test of accounts and logins.
- **Showed:** 11 of 60 users got none.
- **Cause:** Each side filed its own message below the level, and what the peer brings warns nobody.
- **Tried, and undone:** A side compared with the level after its own last mail of the day. That missed the day's last two messages. And a side that was being rebuilt could note the level of an account that was still empty, and then warn again, as `TestARebuildWarnsNobodyAgain` showed once.
- **Fix:** a second or two after its own mail, a side looks at the account again. It warns if that has passed a level which it would be below without that mail. So no earlier level is trusted, and what a rebuild brings decides nothing.
- **Cost:** one more read of the account after its mail, if warnings are on.
- **Test:** `TestMailThatPassesALevelTogetherWithThePeersIsWarnedOf`.
