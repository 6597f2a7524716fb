# KL11: a site without etcd gave a new `+` account's mail to another

**Fixed.**

- **Found by:** a trial on real processes of what [ET8](ET8-a-routers-cache-lacked-a-plus-account.md) had left.
- **Showed:** a router and the pair p1 were cut off from etcd, and `u0+jones` was added on p2. Its mail got 250 on p1, and was in u0's INBOX.
- **Cause:** without the directory, a side took every address that it had not had itself for a detail.
- **Fix:** the database's rule, by the same type: `auth.Denials`. A side keeps the addresses that the directory has denied, in `<witness>.share.details`, and defers any other while it can't ask. The router needs no rule, as it takes no mail.
- **Cost:** while etcd is away, mail for a tag that this side has not had gets 451. So does each tag's first mail after the upgrade, if etcd is away then.
- **Test:** `TestWithoutTheDirectoryOnlyADetailThatItHasDeniedIsOne`. `TestADirectoryThatHangsHoldsUpOneDetailAndNotEach` has its tag denied first, and keeps its limit.
