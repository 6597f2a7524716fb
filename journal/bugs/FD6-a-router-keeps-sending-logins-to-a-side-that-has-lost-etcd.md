# FD6: a router goes on giving logins to a side that has lost etcd, beside a peer that has not

**Open.** Rank 3. No fix has been tried.

- **You see:** Through a router, new accounts can't log in, and old passwords still work.
- **When:** One side of their pair can't reach etcd.
- **What to do:** Let it reach etcd, or stop it.
- **Found by:** an independent test with clients and connectors.
- **Cause:** `/readyz` says `ready, linked`, so `pairHealth.judge` keeps the side. `Proxy.tryEach` stops at its `Later`.
- **A lead:** let a side that can't follow the directory count as hindered. When all of etcd is away both are, and nothing changes.
- **Test:** its script in test/known, which is expected to fail.
