# XS4: each election in etcd begins a dead host's grace again, and nothing warns

**Partly fixed.** Rank 2. A page comes, unless the elections begin within one grace of the host's joining or return.

- **You see:** A dead host stays "away", and nothing pages.
- **When:** etcd changes its leader in every grace, ever since the host joined or came back.
- **What to do:** Run `twinbox host lost`.
- **Found by:** a check of what is assumed of etcd, systemd and Linux, on real processes.
- **Showed:** with a new leader every 12 s, a dead host stayed "away".
- **Cause:** a new leader gives every lease its whole life.
- **Fix:** the page of [FH11](FH11-a-rebooting-host-is-never-replaced.md). `host lost` then heals the pair.
- **Left:** by reading, the mark that a host is just back is a lease too, which elections renew, and `isOverdue` is silent while it stands. A lead: let the agent drop that mark by its own clock, and let it excuse only a host that is alive.
- **Test:** `TestIllHosts`. Its script in test/known is expected to fail.
