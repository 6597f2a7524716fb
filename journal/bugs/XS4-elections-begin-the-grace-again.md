# XS4: each election in etcd begins a dead host's grace again, and nothing warns

**Fixed.**

- **Found by:** a check of what is assumed of etcd, systemd and Linux, on real processes.
- **Showed:** with a new leader every 12 s, a dead host stayed "away", and nothing paged. With one every 8 s it stayed "alive".
- **Cause:** a new leader gives every lease its whole life. The grace is a lease, and so are the marks that a host is alive, and that it is just back.
- **Fix:** the page of [FH11](FH11-a-rebooting-host-is-never-replaced.md), after which `host lost` heals the pair. "Just back" excuses only a host that is alive, and its agent ends that mark by its own clock.
  A site that is held back excuses only its silent hosts. A report that says "linked" counts for nothing once the peer has said, later, that they are two graces apart.
- **A wrong guess:** that only the longer leases were renewed. The script still failed after the first two rules.
- **Left:** it pages, and doesn't heal by itself. `host lost` refuses a host that seems alive, until etcd has kept one leader for 10 s.
- **Test:** `TestADeadHostIsPagedForThoughElectionsKeepItAlive`, `TestAHostThatDiesSoonAfterItsReturnIsPagedForThoughElectionsRenewItsLeases`.
