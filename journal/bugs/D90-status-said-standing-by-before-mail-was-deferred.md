# D90: status said that a spare stood by before it deferred mail

**Fixed.**

- **Found by:** [the attack on the last changes to storage](../checks/attack-stored-changes.md). `TestADrillOnARestoredSpareDeletesNothing` failed in 5 of 80 runs on a busy disk.
- **Showed:** a spare's status said `standing_by`, and it then answered a delivery with 250. That mail was not lost: `twinbox admit` hands it over with the rest.
- **Cause:** status read the disk's record, which changes before it is synced. Deliveries go by the replica's state, which changes after that sync and the label's. One gap was 118 ms. `replaced` had the same.
- **Fix:** status takes both from the replica's state. The drill then passed 80 of 80 runs, unchanged.
- **Left:** the line in the log still comes before those syncs.
- **Test:** `TestASpareThatIsShownStandingByTakesNoMail` (`internal/ops/status`).
