# AC17: no quota warning came if both sides took mail as the account passed the level

**Open.**

- **Found by:** an independent test of accounts and logins.
- **Showed:** 11 of 60 users got none.
- **Cause:** Each side filed its own message below the level, and what the peer brings warns nobody.
- **Tried, and undone:** A side compared with the level after its own last mail of the day. That missed the day's last two messages. And a side that was being rebuilt could note the level of an account that was still empty, and then warn again, as `TestARebuildWarnsNobodyAgain` showed once.
