# K86: an account that had bid as stale was ceded the lead, and never joined

**Fixed.** No mail was lost. 50b7ed17 cedes no lead.

- **Found by:** seed 3200027342, in [the release's seeds](../checks/a-million-seeds.md). It fails at 03097b4c too. It was not tried on real processes.
- **Showed:** an account got its first mail in the last moments of a rebuild, on a slow link. It had not joined 30 s later.
- **Cause:** side b bid as stale. The rebuild's end then made the account sound, so it asked its peer to hurry, and was ceded the lead. The peer read that bid, and waited for b to stop being stale
  before it would report. A leader says nothing until it has the report.
- **Fix:** a side whose bid says that it is old doesn't ask for the lead.
- **Test:** `TestAnAccountThatBidAsStaleDoesNotAskForTheLead`.
