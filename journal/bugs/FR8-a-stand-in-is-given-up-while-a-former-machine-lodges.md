# FR8: the healer gives up a stand-in at which a former machine still lodges

**Fixed.**

- **Found by:** a check of clients' records against the promises, on real processes.
- **Showed:** a side that was cut off went on taking mail, was replaced, and then died. Its successor was on the stand-in's host, so the pair had another. Some 380 messages were missing, and status said OK.
- **Cause:** the last stand-in was given up once the seated sides had left it.
- **Fix:** it stays admitted and read while any former machine may be running, until that has a receipt or is `lost`. Most such machines are simply dead, so it does make way for a drain, or for another change, once its agent has seen no write for a grace.
- **Cost:** beside a silent former machine, a drain of its stand-in's host may wait for a grace.
- **Left:** a former machine that is quiet for a grace, and takes mail after such a change, has that on its own host only.
- **Test:** `TestAStandInIsKeptForAFormerMachineThatMayLodgeThere`.
