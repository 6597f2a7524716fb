# K297: while etcd is away, a login tells who exists

**Open.** Rank 3. No fix has been tried.

- **You see:** A guesser can tell which names exist: an unknown one is put off, and a wrong password refused.
- **When:** etcd is away.
- **What to do:** Bring etcd back.
- **Found by:** [a reading of the front door](../checks/the-front-door-read.md), shown on real processes.
- **Cause:** only the directory can say that a name doesn't exist.
- **A lead:** put wrong passwords off too for that time, with the same delays and counts for both. Each user who mistypes is then told that the server is down.
- **Test:** its script in test/known, which is expected to fail.
