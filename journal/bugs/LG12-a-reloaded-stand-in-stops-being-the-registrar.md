# LG12: a stand-in whose address is reloaded stops being the registrar at the next restart of one side

**Open.** Rank 3. No fix has been tried.

- **You see:** Status says that the pair has no registrar, so a lost machine leaves a wide gap in UIDs.
- **When:** `stand_in` got a new address by a reload, and one side has restarted since.
- **What to do:** Restart the other side too.
- **Found by:** an independent test of a lone pair that loses a disk or a machine.
- **Cause:** `Server.limits` (internal/server/uids.go) names each offer by its address at the start. `moveStandIns` moves the client, and not the name.
- **A lead:** follow the name, and choose the registrar again. By reading, a reload on one side only is worse: the sides then use two registrars under one name, and nothing warns.
- **Test:** its script in test/known, which is expected to fail.
