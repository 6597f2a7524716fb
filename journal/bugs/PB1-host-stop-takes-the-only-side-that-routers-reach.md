# PB1: `host stop` takes the only side that routers can reach

**Fixed.**

- **Found by:** a search of other projects' bug reports for their like, shown on real processes.
- **Showed:** side b's host had a new address. Status warned, `host stop` agreed to side a's, and no login worked.
- **Cause:** the report had no word for what status knew.
- **Fix:** that is an ailment too: see [FH2](FH2-host-stop-takes-the-only-side-with-room.md). The healer pages after the grace.
- **Test:** `TestIllHosts`, `TestAnIllSideIsReplacedOrPagedForAndNeverLeftAlone` and `TestASideTellsItsAgentWhyItCouldNotServeAlone`.
