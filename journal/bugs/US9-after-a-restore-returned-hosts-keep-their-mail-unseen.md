# US9: after a restore with no survivor, hosts that come back keep their mail, and nothing says so

**Open.** Rank 2. No fix has been tried.

- **You see:** Mail since the backup stays missing though the old hosts are back. Status says OK.
- **When:** A fleet's pair lost both hosts, and was restored with a new key.
- **What to do:** Save each pair's key, and restore with it. Don't wipe those hosts.
- **Found by:** an independent run of a fleet of hosts, by the manual.
- **Cause:** by reading: a hand-over needs the pair's key. `hostTroubles` names a former machine only if it is dead or broken, and not one that runs and gets no receipt.
- **A lead:** name any former machine that has had no receipt for a grace, and say how to get its mail out.
- **Test:** its script in test/known, which is expected to fail.
