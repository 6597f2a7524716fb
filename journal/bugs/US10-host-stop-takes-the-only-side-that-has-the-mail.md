# US10: `host stop` takes the only side that has the mail

**Fixed.**

- **Found by:** a provider's work on a fleet, done by the manual, under a real systemd.
- **Showed:** after the shutdown INBOX had 0 of 150 messages.
- **Cause:** that of [FH2](FH2-host-stop-takes-the-only-side-with-room.md).
- **Fix:** the same.
- **Test:** `TestIllHosts`, `TestAnIllSideIsReplacedOrPagedForAndNeverLeftAlone` and `TestASideTellsItsAgentWhyItCouldNotServeAlone`.
