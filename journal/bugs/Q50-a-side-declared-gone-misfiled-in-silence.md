# Q50: a side that was declared gone gave a new owner's mail to a renamed account, without a word

**A limit, which is now logged.**

- **Found by:** [reusing names after `declare-gone`](../checks/attack-accounts-apart-and-joining.md). 50b7ed17 does the same.
- **Showed:** cut the link, and run `declare-gone`, `account rename first@ second@` and `account add first@` on side a. Side b still runs, and files mail for `first@` with `second@`.
  When they met, status was OK and no log had a line. After a removal in place of the rename, status warns.
- **Why it stays:** side b can't tell this from an outage of side a, in which it must take the mail. To refuse the name on side a would refuse it for good where the peer really is lost.
  No message is moved afterwards, as the renamed account is in use, and its owner may have read or filed it.
- **Fix:** the side logs the name and its earlier owner when it hears of both commands at once. It does so even if it took no such mail. [The promises](../../docs/promises.md) state the limit.
- **Test:** `TestASideThatWasDeclaredGoneLogsWhoseMailItMayHaveMisfiled` (`cmd/twinbox`).
