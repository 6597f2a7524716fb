# FH2: `host stop` takes the only side that has room

**Fixed.**

- **Found by:** an independent reading of the healer, shown on real processes.
- **Showed:** side b's disk was full, and `host stop` agreed to side a's host. The pair then took no mail, and showed 0 of 40 messages. A slow link did the same.
- **Cause:** "safe" meant only that the pair had caught up once on this link.
- **Fix:** a side reports why it could not serve alone, and whether its peer is behind. Stops, restarts, upgrades, changes of keys and planned moves go by [one rule](../ill-hosts.md).
- **Cost:** a peer that is over a lease behind keeps the sound side's host from stopping.
- **Left:** a side of 1.3.0 reports neither, so the rule holds once both are upgraded.
- **Test:** `TestIllHosts`, `TestAnIllSideIsReplacedOrPagedForAndNeverLeftAlone` and `TestASideTellsItsAgentWhyItCouldNotServeAlone`.
