# LG8: a new account's mail bounced while its `account add` lay in a stand-in

**Fixed.**

- **Found by:** an independent reading of what a lone pair does after a lost disk, shown on real processes.
- **Showed:** after a lost machine both sides answered `550 No such user` for as long as the stream took to read.
- **Cause:** a name was unknown once the peer had answered, or was declared gone. That peer was an empty disk.
- **Fix:** `findRecipient` asks [the guard](../unread-changes.md), and answers 451.
- **Cost:** 156 ns for each recipient. Beside a stand-in that stays away after a loss, unknown names get 451 for up to a day.
- **Left:** such an account's mail goes to a catch-all, or to the account whose `+` address it looks like, as on a side that is alone.
- **Test:** `TestNoNameIsUnknownWhileAStandInMayHaveItsCommand`.
