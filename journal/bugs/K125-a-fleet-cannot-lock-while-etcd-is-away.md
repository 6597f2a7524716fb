# K125: a fleet can't lock an account while etcd is away

**Fixed.**

- **Found by:** a trial of the journal's suspected bugs on real processes.
- **Showed:** with etcd away, `account lock` failed, and the password went on working.
- **Cause:** a lock lived only in the directory.
- **Fix:** when the directory doesn't answer, the command has both sides of its own pair keep a stopgap lock, in `<witness>.share.locks`. It still exits with 1, as the directory lacks the lock. A stopgap ends only once the directory has a lock by name for that account, and status warns until then. To end it when etcd is back, or at any change of the account, would let the thief in unasked.
- **Left:** it doesn't reach a shared mailbox on another pair, or a new machine. `account unlock` alone doesn't lift it. A side that is down for both the repeated lock and the unlock keeps it, and says so. `account passwd` and revocations still need etcd.
- **Test:** `TestAPairLocksAnAccountWhileTheDirectoryIsAway`.
