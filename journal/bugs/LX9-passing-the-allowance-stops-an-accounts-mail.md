# LX9: a folder that passes its allowance is numbered again in one step, which stops the account's mail

**Open.** Rank 3. No fix has been tried.

- **You see:** One account's deliveries wait 3 to 10 s, once.
- **When:** During an outage, its user copies some 200,000 messages or more.
- **What to do:** Raise `uids.least_allowance`.
- **Found by:** an independent test at the limits of memory, disks and lines.
- **Cause:** by reading: `keepLimit` (merge/limit.go) calls `renumber`, which clears the folder and loads all its messages.
- **A lead:** do it in slices, as a promotion is. `restart` calls `renumber` for every folder.
- **Test:** its script in test/known, which is expected to fail.
