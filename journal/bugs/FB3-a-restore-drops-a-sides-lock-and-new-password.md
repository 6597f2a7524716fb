# FB3: a restore from off-site drops a side's lock and new password

**Fixed.** Rank 2. Found by an independent test of d71005d0, the fix of BK1.

**Promise.** D46 and D53: a lock holds through a partition and a new machine, and the copy restores a pair with its accounts.

**How it shows.** The sides are apart. On side b the operator locks u2, and gives u3 a new password. The follower copies that, and b is lost. Any user deletes a message on side a.
The pair is restored by off-site.md. For b the command says that its copy has "nothing new", and exits with 0.
Then u2 logs in on both sides, and so does u3's old password. Status is OK. Without the deletion both are shut out on both sides.

**Cause.** `isOutdated` in internal/ops/backup/offsite/choose.go compares only the mail's records. `Copy.Restore` then gives the side its peer's account files, and not its own.
So every change that only its own files have is dropped. By the code, that includes a legal hold, a revoked app password and a new account.

**1.1.0** passes, so this is a regression.

**Fix.** That rule is [undone](../choosing-a-point.md#a-whole-server-tried-and-undone), and its code has gone: a side is restored from its own point, with its own account files. It was never released.

**Cost.** [BK1](BK1-an-older-copy-revived-deleted-mail.md) is open again.

**Test.** `TestALockThatOnlyTheOlderCopyHasIsRestored`. The finder's script now gives no verdict: it waits for a status of OK, and the deleted message is in quarantine. A copy that accepts that one warning holds.
