# K310: a side that can store no mail says that it is ready

**Fixed.**

- **Found by:** a reading of status and the runbook, shown on real processes.
- **Showed:** its only volume was read-only, or full. It refused every APPEND, and a balancer kept all clients on it.
- **Cause:** `/readyz` asked only whether the metadata had room.
- **Fix:** a side that takes no bodies is hindered too, and so steps out beside a peer that is well.
- **Test:** `TestASideThatStoresNoMailLeavesItsClientsToItsPeer`.
