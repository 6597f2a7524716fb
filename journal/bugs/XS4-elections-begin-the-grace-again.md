# XS4: each election in etcd begins a dead host's grace again, and nothing warns

**Fixed.**

- **Found by:** a check of what is assumed of etcd, systemd and Linux, on real processes.
- **Showed:** with a new leader every 12 s, a dead host stayed "away".
- **Cause:** a new leader gives every lease its whole life.
- **Fix:** the page of [FH11](FH11-a-rebooting-host-is-never-replaced.md). `host lost` then heals the pair.
- **Test:** `TestIllHosts`.
