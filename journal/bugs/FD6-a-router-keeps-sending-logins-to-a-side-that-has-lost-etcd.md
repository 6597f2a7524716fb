# FD6: a router goes on giving logins to a side that has lost etcd, beside a peer that has not

**Fixed.**

- **Found by:** an independent test with clients and connectors.
- **Showed:** side a had lost etcd. New accounts whose home is a got `NO [UNAVAILABLE]` through a router, though b took them.
- **Cause:** the side told routers `ready, linked`.
- **Fix:** once status warns of it, a linked side adds that it can't follow the directory. A router then prefers a peer that is current and can. To count it as hindered would have sent every account to side a whenever all of etcd is away.
- **Left:** sessions that are open stay where they are.
- **Test:** `TestASideThatHasLostTheDirectoryIsUsedOnlyIfTheOtherIsNoBetter`.
