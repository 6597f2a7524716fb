# K125: a fleet can't lock an account while etcd is away

**Open.** Rank 3. No fix has been tried.

- **You see:** `account lock` fails, and the password goes on working.
- **When:** etcd is away.
- **What to do:** Bring etcd back, or block the client at the firewall.
- **Found by:** a trial of the journal's suspected bugs on real processes.
- **Cause:** a lock lives only in the directory.
- **A lead:** let a side keep one of its own until etcd is back.
- **Test:** its script in test/known, which is expected to fail.
