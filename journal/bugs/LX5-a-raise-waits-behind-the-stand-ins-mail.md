# LX5: a raise waits behind the side's own appends, so a folder takes a new UIDVALIDITY beside a healthy registrar

**Open.** Rank 3. No fix has been tried.

- **You see:** Clients fetch a folder again.
- **When:** During an outage it gets a large COPY, while large mail fills a slow line to the stand-in.
- **What to do:** Nothing is lost. Raise `uids.least_allowance`, or widen that line.
- **Found by:** an independent test at the limits of memory, disks and lines.
- **Cause:** by reading: a registrar's call shares one connection and one lock with appends (`send`, standin/wire.go). Those reach 4 MiB, which is 1.7 s at 20 Mbit/s, and `raiseTime` is 1 s.
- **A lead:** give calls a connection of their own. A fence takes the same way.
- **Test:** its script in test/known, which is expected to fail.
